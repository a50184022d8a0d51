# The protocol of a step

The starting design is summed up in [before-the-design.md](before-the-design.md). These are the places where the built
protocol differs from it, and why. All but the last were decided by reasoning before any code ran; where an option was
not built, there are no numbers for it.

## One hash for an input, not one for each stripe

The design had each holder check a stripe's hash on its own copy: 64 hashes for each input, or 32,768 calls a step on
each side. The BLAKE3 package has no C interface, so each would be a Python call with a turn at the GIL. But hosts do not
lie, and the worker's own host must copy the input anyway, since the parent has to live where no worker can write. So that
host checks one hash of its copy, and frames between hosts carry a keyed hash. The sums exchange needs this too, since
there the pieces never leave their machine.

It follows that a seal is simply the inputs that their own hosts have checked. Nobody tracks which stripes have reached
whom. If a host dies after the seal, the attempt ends and the step is sealed again. The price is that on the stripes
exchange no piece travels while gradients are still being computed. On 16 machines that overlap could hide at most the
25 to 45 ms of the send phase, in a step of 750 ms.

## Statements name a basis, not the previous record

A record holds the convictions, so it exists only after the audits. If commitments named it, the next gradients would
wait for the audits or be signed in a second round trip. The basis hashes the run, every seal and every state, which is
all that an input depends on. So a statement is true or false by itself, whatever becomes of its attempt, and that is
also what lets a conviction survive a new seal.

## The host's result counts, and the owner confirms it

The host must recompute each slice anyway. So it computes first, and the owner runs the same defense afterwards on what
the host recorded. On the sums exchange the design had owners in the loop, twice for each iteration. Replaying the
recorded answers wakes each owner once, with the same check. With `scope = "whole"` the hosts add up the partial
distances. An owner there checks only the last stage of the rule, which is less than the design asked of it.

Every admitted worker owns at least one slice in every seal, and there are always exactly n slices, padded if need be.
Otherwise, whether a lying owner is caught would depend on the placement, and with it the bits of a `late = "wait"` run.

## Two referees for a first conviction

A peer's hash and one referee's are two recomputations, but the peer is not trusted and a flaky model could make them
agree. A first conviction therefore takes two referees. A repeat offence under `expel = false` takes one, since it
convicts nobody new.

Wrong guess: that both referees could sit on the target's machine. A test with one machine whose arithmetic drifted only
after the probe convicted 8 of 16 honest auditors: the two referees shared the target's error and outvoted them. An
accuser is now rechecked on its own machine.

## Recovery has one move

Whatever goes wrong (a host unheard, a link reset, a seal that takes too long), the leader begins a new attempt on the
last committed step. A commit that etcd refuses makes it step down and read the head afresh. No message is ever resent.
Under `late = "wait"` a new attempt also forgets the step's convictions, because only redoing the whole step is sure to
give the bits of a calm run. [simulator.md](simulator.md) lists the cases that this first design missed.

A returning host has no transfer of its own. It follows the keepers' files like any reader, and is admitted once it has
reached a head that is under a second old. That needs snapshots close together, so one is taken every 50 steps. Keeping
them all would take 19 GB in a run of 20,000 steps, so only every thousandth stays, where the design kept all.

## The deadline is 2.5 times, not 2

Held attackers count as arrived. With 128 of them, two thirds is reached when 214 of the 384 honest inputs are in, which
is 56% of their time. Twice that leaves 11% of margin, too little on a busy machine.

## What first contact with real processes found

- A host with no admitted inputs skipped one exchange, so the calls of the members paired up wrongly and all crashed.
- Hosts announced their ports before the run existed in etcd, where the write was silently conditional. 3 of 12 starts
  then never connected. The `first-working` commit has this bug, which is probably why one of its six benchmark runs hung and one ran on
  three machines.
- A flooder's junk was read frame by frame, and its next answer queued behind it. Now a worker that owes nothing is not
  read at all, and one `recvmmsg` call empties its socket before the next request.

## Internal time limits

[The manual](../docs/concepts/architecture.md#time-limits) has those that users meet. Limits marked * grow in proportion for models of over 8M parameters.

| Limit | Value |
| --- | --- |
| A held worker who is no longer awaited | Has 20 ms after the preview to be on time |
| A silent referee | Is replaced after 20 times its usual job, at least 0.3 s. The next is replaced only for time in which its machine holds it up |
| A call that only sleeps | Ends the run after 30 s, or a quarter of that limit if that is more. Each second of processor time, and each 64 KiB written, begins the count anew |
| A finished run's hosts | Have 30 s to get the last step. They then wait 30 s for workers that are at work, and 2 s for any other, to log it |
| A seal that does not end | Is made again after 10 s*, and twice as long each time. Not while a host is in a plug-in's call |
| A host that is behind | Joins once it has the head of 0.6 s* ago. It is evicted if it lags by a step's time, or 0.5 s*, more |
| A host that cannot give a step to a keeper | Leaves that keeper to the next host, after 3 s of silence and 1 s more for each 5 MB |
| A leader that no host hears | Is replaced at once, by hosts that hear a majority |
| A step that is late | Shows as a stall after 2 s or five usual steps: the median of 31, or the last if that was quicker. After a slow step it has half as long again. A leader's first two have 3 s* and 1 s more, and a run's first 10 s* once it is sealed. Too few workers show at once |
| A host that is asked for a copy of a parent | Has 3 s* of silence, and 1 s more for each 5 MB that it syncs |
| A step that is proposed | Has 0.15 s* to reach the keepers, before a change of hosts or leader has it made again |
