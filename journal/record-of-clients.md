# What clients were told while nodes failed

A model tester listed what the brief and the manual promise a shared cluster's clients, fixed a checker's rules, and then made six records.
The clients were plain HTTP, the Python client with one address, and the command line with all three trackers. Each of five nodes had its own network namespace and disk image.

## The records

| Record | Code | Aim | Requests | Commands | Jobs | Steps | Faults |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 43b1a3c5 | Newcomers, `outputs` | 3,658 | 0 | 12 | 2,100 | 11 |
| 2 | 43b1a3c5 | Rivals, stops of all nodes | 7,114 | 3 | 11 | 1,297 | 14 |
| 3 | 43b1a3c5 | Pauses, with fetches and cancels of paused jobs | 3,883 | 4 | 8 | 2,141 | 8 |
| 4 | 5107c80c | Trackers, sweeps, a join, `--keep-days 1` | 3,831 | 47 | 54 | 3,723 | 13 |
| 5 | 5107c80c | Power losses of all, bad links | 5,070 | 6 | 15 | 2,324 | 14 |
| 6 | bff82e04 | Changes of keepers, `outputs` | 2,470 | 4 | 12 | 2,235 | 7 |
| All | | | 26,026 | 64 | 112 | 13,820 | 67 |

Of the requests, 5,661 got no answer and 96 got 503. Faults: kill 6, power loss 6, empty disk 6, lost answers to clients 6, change of keepers 4, dropped large packets 4, one process 4, pause 4, stop of all 4, partial cut 3, hung disk 3,
two each of old disk, full disk, slow machine, one-way cut, removal, two keepers killed and all without power, and one each of a cut, all killed and a join.

The five cores were 94% busy or more in every record, and the tester's other scripts and checks shared them in records 2 to 5. So the records say little about times. Each is under seven minutes long, and the models are tiny.

## The promises

| Promise | Checked on | Verdict |
| --- | --- | --- |
| Committed steps survive, in one order, and never change | 13,820 steps, against every later answer and fetch | Held |
| No honest worker is convicted, and no step is over its bound | Each fetched job's summary and metrics | Held |
| `fetch` has all announced steps, and verifies | 152 folders, of ended, running and paused jobs | Held |
| A `"wait"` job has the models of `simulate` | 70 jobs | Held. See the last section |
| An acknowledged job stays, and a key queues once | 112 jobs; 84 submissions and 22 repeats from Python | Held |
| `follow` gives each step once, and the right exit code | The commands above, and 31 calls from Python | Held |
| Nothing commits after `cancel`, and a job has one ending | Every cancelled job; 35 calls from Python, 11 rightly refused | Held |
| A deleted job is not listed, and its store goes | HTTP, the command, and 20 calls from Python | Held |
| Errors have the listed statuses, and the Python client does not give up early | All requests, and 1,587 calls | Held |
| Tokens work until they are revoked, and strangers change nothing | 2,360 answers, and 4 strangers' cancels | Held |
| `/curves` equals the fetched run | 236 answers | Held |
| A tracker has one run, with each step once and the run's values | 11 runs in TensorBoard, 7 in MLflow, 5 in offline W&B; 12,844 values; 3 interrupted commands | Held, but [not after a delete](bugs/deleted-job-ends-follow-all.md) |
| A job is paused only for a light user and not too soon, commits nothing meanwhile, and resumes on its machines | 5 pauses and 3 resumes | Held, on few cases |
| Usage survives faults, and a researcher's jobs go in order | 1,727 pairs of answers, and 545 of jobs | Held |
| A waiting job says why | 6,897 answers | Held |
| A newcomer starts within a minute | 26 first jobs | Held for those. In record 2, two never started in about four minutes, while all nodes were stopped four times. The rule misses jobs that never start |
| A machine joins while jobs run | 1 join, and 16 jobs there | Held |
| `--keep-days` holds, and nothing goes early | 207 answers | Held, but 6 answers in a new cluster's first two seconds still said 400 |
| `outputs` are whole, or the reason says so | 21 jobs | **Broken** once in record 1, after a lost disk, which was known. Held for 5 jobs after the fix |
| With `--all`, `fetch` takes every job | A script | **[Broken](bugs/fetch-all-skips-first-step-failure.md)** |
| A client turns to another node | The records, and a script | Held in the records. **[`submit` waits 300 s](bugs/submit-waits-for-silent-node.md)** if its node falls silent in the check |
| Steps go on while a minority fails | Every gap of over 10 s | **Broken** in records 5 and 6: five gaps of 14 to 47 s, a first step after 41 s, and three slow jobs unended at the end |

All five gaps were in jobs with a worker's own `train`. Three lay at an attack's first steps and said "waiting for the audits", which fits [the first dispute's repeats](../docs/known-issues.md#stalls). One followed a change of keepers, and one a power loss of all.
None was repeated on idle cores.

The three linked bugs were fixed in 63146c06, and their scripts then passed. No record was made after that.

Without faults, eight odd keys, thirteen odd requests and seven rules on sessions were answered rightly. A slow fetch of a running job verified, and one whose job was deleted meanwhile failed as it should.

**Not checked:** a job's expiry, since the least retention is a day; the order of two waiting rivals by usage, which never arose; dropped machines; trackers' servers; and the limits on connections and fetches.

## The checker

No rule changed after a record. Long rivals' simulations were cut to the steps that their jobs had reached. Nobody else has reviewed the rules, or these readings of what they reported:

- Records 1 to 3 were simulated on later code, which has a new field of metrics and fixes that change bits. That field differed in 12 jobs, and models or audits in three. Those three equal 0.8.0's `simulate` in every model and conviction.
- One job of record 5 ended between the last listing and its fetch, so the two differ.
