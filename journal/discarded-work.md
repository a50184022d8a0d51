# Errors on discarded work

**The problem.** Hosts combine a seal and ask for the next inputs while the audits still run. A false input can make that seal's aggregate and model huge, and a researcher's code may raise, hang or crash on those.
Two liars could so end a sound run, and `run` differed from `simulate`, which asks for the next inputs only once nobody can be convicted.

| Option | Why or why not |
| --- | --- |
| Audit first, then combine | It costs every step the audits' time |
| Forget an early error, and ask again after the record | It loses a late hook's error, and the one odd result of a model that does not repeat itself |
| Keep each error with what it happened on | Chosen. A calm step does no more work |

**On a seal** (a defense, an optimizer, the root set, the lab's measures, an owner's script), the host sends `SealFailed` in place of its report. The leader lets the audits end, and seals again if they found a false input. Otherwise the run fails.
The failure starts no further audits, so a run's convictions do not depend on it. `simulate` uses the same leader.
A seal can thus be abandoned in the middle of an exchange, as a guess always could.
Under `late = "drop"` a host's deadline for its peers follows from its candidate, which may now never come, on any host. So the leader tells all of them `CutShort`, and the deadline runs from then.

**A false owner's input still depends on such an error.** A seal on which the defense raises has no slices, and no true result to hold an owner to. So whatever follows from a discarded seal's slices depends on the error.

| Option | Why or why not |
| --- | --- |
| After a failed seal, let the next one's false slices cause a third | The extra seal has its own draw, which can convict others |
| Convict on the discarded seal, but keep the input | An owner who lies only about huge slices is still convicted only where nothing raised |
| Ignore a discarded seal's slices | Built in ad305c4d, and taken out again. It makes both runs equal. But an owner who lies only on a discarded seal goes free, and every run with a false owner beside liars gets other bits |

The bug moves one true input in one step, and the owner is convicted either way. That is less than the weaker check would cost.

**On a candidate** (the model, the loss, an attack's `write_input`), an error is kept with its request's basis. It counts once that basis is recorded, unless that step expels the worker.

**A hang or a crash on a candidate** needs more, because a worker answers in order and may still owe the step under it a slice. Its process is replaced: after 2 s if the request was withdrawn. If it is live and another waits behind it, after ten times the longest input so far, where that is more.
A request that is still live is put off until the record. If the model stands, the hang comes again and is judged as ever. A fixed short limit would kill slow, sound gradients in every step.
The first try used the hang limit: 13 workers that spun on four cores would then have held their run for over six minutes.

An error on a step that stands, but which a fault then has sealed again, comes again too.
