# Which of 0.6.0's weaker promises are limits, and which were bugs?

A model reviewer compared the manual of 0.6.0 with the brief and with earlier manuals. It listed 31 promises that had become weaker or had gone (V), and 20 contradictions (X).
A promise may stay weaker only if that follows from the design, or from a feature that the user chose. Anything else is a bug, and is in [known issues](../docs/known-issues.md) until it is fixed.

## Weaker promises

| | The weaker promise | Verdict |
| --- | --- | --- |
| V1 | A default `run` commits nothing while its one host is away | **Design.** All workers are then away, and the brief asks for a visible stall from a third on. Any one worker or keeper may be away. Four hosts on one computer share its fate anyway ([one-host](one-host.md)) |
| V2 | A large model has no momentum checkpoint | **Design.** One takes 31 GB on each keeper, for 30 runs a week. Every step is still recomputed exactly, and `kept_mb` buys shorter replays ([small-disks](small-disks.md)) |
| V3 | Short of room, lost momentum is replayed from far back | **Design:** the other choice is a full keeper. Hosts' disks are booked now. That real.toml cannot recover in 128 GiB is an **open bug** |
| V4 | A draw can pass the breakdown point, and a run goes on with few usable workers | **Chosen**, by `participation`. It is what such an experiment studies, and the summary counts those steps. BatchNorm's statistics now hold unless a whole draw is poisoned, which is an **open bug** |
| V5 | Gaps of over 10 s | **A bug**, for any job whose steps are far shorter than that. A slow plug-in's first dispute, removals, returns, corrupt copies and overload are [open](stalls-that-remain.md) |
| V6 | A run may not verify | Under `compute.once`, **chosen**. Unfrozen paths were **bugs**, and [a few are open](one-snapshot.md). No fixed set of repeats catches code that is wrong in exactly those, but [the ordinary case is caught](repeaters.md) |
| V7 | Some earlier runs need an earlier release | Patches of 0.5.0 were a [bug](bugs/stored-run-with-patch-fails-verify.md), and are fixed. The rest is **design**: an attack that reached into its host's objects could also reach the audit key ([plugin-processes](plugin-processes.md)). Those runs still open |
| V8 | Workers may not log the last step | **A bug**, fixed for pauses and for hosts that are down. A machine that is down writes no log, and its logs are a true beginning |
| V9 | Memory and disk can be overbooked | **Bugs.** Fixed, except for a plug-in's large `state` |
| V10 | An attack can read `audit.key` | **A bug**, [fixed](bugs/attack-reads-command-lines.md) |
| V11 | Steps wait for the scorer, and for a computing attack | **Design.** Otherwise a score is lost to thinning, or an attack is weakened by the machine's speed. Both would be wrong numbers. Both waits show, and have bounds |
| V12 | A faulty model can stall its job | **Bugs**, both fixed |
| V13 | Statuses lag | **Bugs**, fixed. Those that were seen only once have causes from reading, and tests with fake clocks. `wait_s` stays a forecast |
| V14 | A local run does not repair its data | **Design:** one computer holds one copy of a file that may be as large as its disk. The run stops, names the file, and resumes once it is restored. The deleted file's room was **a bug**, and is fixed |
| V15 | A sole keeper's corrupt etcd needs an operator | **Chosen**, by having one keeper. The hung home folder was **a bug**, and is fixed |
| V16 | An ended run keeps 16 MB of models | **Design.** A replay gives every model back, and 1 GB for each of 1,500 runs a year would fill the keepers. `ended_mb` keeps more |
| V17 | A running job takes more disk and memory than it leaves | **Design.** It is the price of losing no momentum. All of it is estimated and booked before the start |
| V18 | An extension equals a longer run only if nobody was late | **Design**, and always so: two such longer runs differ too. `late = "wait"` gives equality |
| V19 | A revoked token still reads the machines' health through a cut-off keeper | **Design.** That keeper cannot know, and the page must say why the cluster is down. Nothing can be changed or fetched. Answers without a majority could be stale |
| V20 | `verify` does not check statuses, events and logs | **Design**, and always so. No result rests on them, nor on machines' copies of the bundle |
| V21 | A flooder, or an attacker that is away, is not awaited | **Design.** To wait would let one faulty worker stop the run. The summary counts those steps |
| V22 | `"tuned"` can do less harm than a fixed value | **Design** where the attacker lacks the knowledge: a draw, the root set, others' inputs. Beside another table's search it is an **open bug** |
| V23 | The studies' digits are of earlier releases | **Design:** fixes change last bits, and each study says so. A worker whose gradient overflows has no input to admit |
| V24 | Not conda-forge's Python, not every etcd, and `ca.pem` lacks joined machines | Python was **a bug**, and is [fixed](bugs/conda-python-cannot-run.md). The rest is **design**. Those etcd releases lose writes ([assumptions](assumptions.md)). An authority that could sign for any later address could vouch for any site ([keys](keys.md)) |
| V25 | A plug-in reads only frozen files, and sleeps at most 30 s | **Design.** A step must be recomputable elsewhere, and a deadlock looks like sleep. `files` and the hang limit widen both |

## Promises that had left the manual

| | What | Held by, under tests/ | Stated in |
| --- | --- | --- | --- |
| V26 | A keeper gives memory back, and limits its page cache | `ledger/test_memory.py`, `ledger/test_cache.py` | keepers |
| V26 | Memory does not grow | **Not shown.** The main job's workers and hosts once grew, and [no small run repeats that](stalls-that-remain.md) | |
| V27 | A slow keeper is left, a killed etcd restarts, and clients back off | `ledger/test_calls.py`, `ledger/test_recovery.py`, `ledger/test_gateway.py` | keepers. The budgets are internal, and the load by machines was not measured again |
| V28 | A silent referee is replaced, and a returning host catches up first | `host/test_guards.py`, `simulation/test_recovery.py` | architecture |
| V28 | The lab's 20 ms, and an unheard leader | `protocol/test_deadline.py`, `simulation/test_recovery.py` | Internal |
| V29 | Shared memory, kept views, `PER_COORDINATE`, and hooks that depend on the machines | `training/test_own_losses.py`, `defenses/test_plugin.py`, `plugins/test_machines.py` | plugins. The claim is only tried: a model tester got two false ones past it |
| V29 | An attack's stray state is named | `plugins/test_stray_state.py`. It was [broken for triggers](bugs/trigger-keeps-state-unnoticed.md) | plugins |
| V30 | No cookie, sealed mappings, slowed floods, and only a submission's own files | `service/test_browser.py`, `host/test_guards.py`, `host/test_frames.py`, `spec/test_flaws.py` | http, architecture, attacks |
| V31 | `fetch` takes no disk on the node, and the note on the attackers' share | `service/test_http.py`. A model tester recomputed the note | cluster, results |

## Contradictions

| | Between | Settled by |
| --- | --- | --- |
| X25 | The brief's pause of 2 s, and `run`'s one host | V1. The brief's pause is one worker's. commands says which is which |
| X26 | The brief's third, and partial participation | V4. promises now says what holds there |
| X27 | "Logged inputs", and none stored | promises says that a record logs each input's signed hash, from which its recomputed bytes are proved |
| X28 | Disputes that outpace training | Code, for quick plug-ins. For slow ones it is an **open bug**: repeats that trailed behind their step were lost in a restart |
| X29 | Memory is never overbooked | Code |
| X30 | Nobody foresees audits | Code. keepers names Landlock |
| X31 | What a keeper keeps for replays | Code and text: one rule, in parents |
| X32 | Ordered's exceptions | Code, but for a machine that is down, which is a limit (V8) |
| X33 | What Recomputable assumes | promises names frozen files and `compute.once` |
| X34 | Two rules for crash loops | Code: one rule |
| X35 | Where a job writes | plugins names its folders. An absolute log is for a local run |
| X36 | Corrupt data and token files | Code (V14) |
| X37 | What `"auto"` depends on | spec lists it. The trial's model has a fixed seed |
| X38 | real.toml's disk | gpu |
| X39 | Resuming after failed scoring | results has both endings, and commands the scoring of an ended run |
| X40 | Which addresses `ca.pem` covers | http and cluster (V24) |
| X41 | "The drawn" | The checker means the first m, and says so |
| X42 | Which etcd to replace | The changelog points to the one table |
| X43 | Resuming without `--machines` | commands: the run keeps its own |
| X44 | GPUs' trials, and the main job's memory | The README follows gpu and figures |
