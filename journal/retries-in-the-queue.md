# Does every retry of the queue, the server and the keepers end, hand its work on, or show its cause?

Each loop, restart and swallowed error in `queue/`, `server/` and `ledger/` was read for that. A lost quorum and a full disk only stall, by design.
Those in bold did none of the three, and have a file in [bugs/](bugs/).

| Where | Tries again, or swallows | Outcome |
| --- | --- | --- |
| **Queue** | | |
| `Scheduler._send` | A job's action, every 0.5 s | Shown in that job's reason. A preparation fails its job after three unforeseen errors. Closing never gives up, as that would drop its results |
| `JobActions.prepare` | A builder that dies | Fails the job after three |
| `Scorer` | Its process | Shown. A closing job is given up after five tries and a minute on a sound cluster. One that is silent is killed after 2 minutes |
| **A host's restarts** | Crashes and kills for memory | Now handed on to other machines, and then the job fails |
| `Hosts._do`, and a host's preparation | Getting its files | Shown in the job's reason. The job gives way after 5 minutes |
| `Table.submit`, `write_health`, `Retention`, `JobActions._unprepared`, `KeptReader` | A compare-and-swap or a page | Repeated only after another's write. Each call raises without a quorum |
| `JobFiles._get`, `Download`, `_get_from_above`, `share` | Other sources | Each source once, or until a deadline. Then the error names them all |
| `JobFiles._copy_logs` | A node that has no tail | Goes on with the saved lines |
| **`Upkeep`**, restoring and scrubbing | Each job, in every pass | Now logged once for each, and `turncoat keepers` names the job |
| `Upkeep.tidy` | Waits while a manifest is lacking | Removes nothing. That job is named in the same way |
| `Fitness` | Its probes | Shown as the machine's `problem`, which hands on its office and jobs |
| `watch` | Reading noted faults | The last read raises |
| `Helpers`, `Blobs.remove`, marks of the scrub, cutting a log's zeros | A process or file that has gone | Nothing is left to do |
| **Server** | | |
| **`Daemon._repeat`** | Each duty | Now shown as the machine's `problem` after 10 s. A failing scheduler stops writing the board, and so loses the office |
| `Daemon._sign_off` | A last report | The next start then counts as one after a crash |
| `checking` | A check whose process dies; another keeper | Three tries, and each keeper once. Then 400 or 503 with the cause |
| Cancelling, deleting, tokens | A compare-and-swap | As for the table |
| `archive._send` | Nothing | The stream is cut and the cause logged. The client tries other nodes until its patience ends |
| `LastGrants` | Writing its file | Without it only the health is refused, and only without a quorum |
| `Door` | `accept` | Out of open files, which `Fitness` shows |
| Drawing a report ahead | Any error | Whoever asks for the page gets it |
| `up` | Its nodes; readiness | Fails after 2 minutes, or at once if etcd cannot start, with the cause |
| **Keepers** | | |
| `Gateway`, `Keepers` | Other members | Until the call's deadline, or two passes. The error has each one's problem |
| `Membership` | Joining, and restarting etcd | Its reason is in `turncoat keepers`. After three failed starts the disk counts as empty. **A lost quorum** is now logged |
| **`Keeper._sweep`** | Following etcd's heads | Now its reason |
| `Replicas.restore`, `scrub` | A run or step, in turn with the others | Its reason. An unsound step stays so until it is mended |
| `add_checksums` | The whole pass | Its reason names the key in dispute |
| `Inspector.run` | A comparison without an answer | Next minute. The lost quorum is told by `Membership` |
| `Keeper._finish` | Completing its copies | Ends after 8 s, and the next start goes on |
| The keeper's process | Restarted by its node | Its last words are the machine's `problem` |
| `moving` | A taken port; a member alone | Deadlines of 3 and 60 s |
| `RunClock` | A keeper's date | Goes by the others |
| Identity, process lists, reserved space, caches, link priority | A failed write | Each is optional, and a full disk must still vote |
| Reading a label, log or database | Rot | Counts as missing, and is restored or named |

Not tried: a comparison reads all of etcd at one revision, which is kept for a minute. With some 500,000 keys it may never complete.

## etcd on overloaded processors

Three keepers shared three cores with busy loops, each in a session of its own, so that etcd's session gave it no advantage. A client wrote for 30 s.

| Busy loops | etcd's turns | Leaders lost | Longest gap |
| --- | --- | --- | --- |
| 60 | As they are | 0 | 0.9 s |
| 60 | 0.1 ms | 0 | 0.6 s |
| 180 | As they are | 0 | 1.7 s |
| 180 | 0.1 ms | 15 | 2.8 s |

So the [lost quorum under overload](job-placement.md#a-light-users-53-s) did not come back, in one run each. Shorter turns, which need no privilege, made it worse and were left out.

## What follows each failure

| What happens | What follows |
| --- | --- |
| A machine reaches no majority of keepers, or loses its large packets | It stops scheduling and gets no new job. Its `problem` says so within 20 s. A keeper whose files time out on links that seem sound stops scheduling for a minute |
| One of its jobs then stalls, while the keepers work | Its hosts are paused until it reaches them again, and their jobs go on without it |
| A machine cannot get a job's files, since it reaches too few keepers' nodes | It gets no new job, and its jobs get spares |
| Any other duty of a node keeps failing | Its `problem` in `/api/machines` says so after 10 s |
| A machine cannot commit a job's step for 15 s, though the keepers work | It counts as lost to that job. For 10 minutes it leaves scheduling to others, and gets only jobs that are wider than the rest of the cluster |
| The scheduler or a node meets an error with one job | That job's reason shows it, and it is tried again. Other jobs go on |
| Most keepers are away | Jobs stall, and requests answer 503, except `/api/machines` and `/metrics` |
| Everything restarts | Running jobs go on from their last committed step |
| Disks fill up | A full machine gets no new job while another has room. Jobs wait or stall, say why, and go on once there is room |
| A job's file is corrupted | Files are hashed before each use, and a bad one is fetched again. Keepers also check all files at each start and daily |
| A plug-in raises because the node's disk is dead, full or corrupt | The job goes on. That host restarts once the disk works |
| A plug-in raises a disk error, such as `EIO`, though the node's disk works | That machine turns the job away. The job fails once all have, or a minute after all that work and could hold it have |
| That happens as the job is prepared or scored | Another keeper becomes the scheduler. The job fails after a minute on the last one that works |
| A keeper's temporary folder is full | Its `problem` says so, and it leaves scheduling to others |
| A host keeps crashing or running out of memory | Likewise, after five crashes and a minute without a commit. Four crashes in one step fail the job at once |
| A node's helper process is paused | The node wakes it within 20 s. A scorer that is silent for 2 minutes is restarted, even if it does not go when killed |
| A job's scorer keeps crashing | Once the job waits for it, it gets five tries and a minute. The job then fails, and can be fetched without a summary |
