# Which checks of the protocol had been loosened, and what holds now?

| Commit | What it loosened | Now |
| --- | --- | --- |
| 88aa260 | Simulated replays could not fail in one test | They fail up to three times, on purpose. That showed [a bug](bugs/failed-replay-moves-workers-twice.md) |
| 297407a | A planted bug against Live left the random seeds, since none kept workers at home for a minute any more | 200 more seeds do, and catch it. One also found [a bug](bugs/trial-without-witnesses.md). The first 2,000 are unchanged, and its own scenario stays |
| 7395342 | The rolling copy could take one step more than the manual says | The test is as before. A copy that its holder did not take had used up its share of the step, and now gets it back |
| 72f1357 | The outside check of Live did not apply to a paused job, nor to `late = "wait"` | See below |

The rule before 72f1357 called every pause a breach, and so every turn that the fair scheduler gives to another researcher. That was wrong, and not applying it hid
a job that waited 137 s for disk after its rival had ended. Now a pause is [held to the scheduler's rules](../checks/promises/README.md#pauses), which that one breaks.
A first version let a rival that had not ended excuse any gap. Now the rival must keep committing, and a pause has a limit. A test holds a real pause to that, but for its times.

Under `"wait"` a first version took every fault for disabling. Now the usual 10 s hold, counted from the end of a worker's pause, or from when a machine's workers move.
A real job on four machines kept that: its gaps were 15.1 s for a worker paused for 15 s, and 6 s for machines paused or killed for 25 s.

## Second readings

| Test | Verdict |
| --- | --- |
| test_parents, the replay from disk | Was weaker. It now waits for every worker and gives the simulated model. A second test replays from the mark, with aggregates thinned and no copy. Its first form waited for a live run to thin, which takes over 100 steps, and so over 120 s on shared cores. Now it extends an ended run of 9 steps |
| test_link_losses | Nothing bounded how soon a loss is named. Now that is by the sixth report (the seventh on 8 machines), one later than before [the fix for cuts](bugs/short-cut-named-as-loss.md). The shortest spell that is named has five reports, and had three |
| test_recovery | Sound, see below. It fails without the raised term. No case had logs of different terms, so ranking by length alone passed. One does now |
| test_owners | A wrong total was only tried with the hosts' own check turned off. Both are tried again |
| test_machines | Refusals gave way to test_whole_view, which wants equal bits from such hooks. Distances on one machine had lost its run on `stripes`, which is back |
| test_state | As strict: the two hooks that were refused must now give equal bits, in test_whole_view |
| test_wavering | Stricter, but `verify` no longer recomputed a step. It does again. Void convictions are in test_simulate |
| test_crafting | As strict: plug-ins run on forked hosts, against the same bytes |
| test_gradients | As strict: every kind is still held to autograd. Four are exempt only from a new assertion on which path is taken |
| test_rot | As strict, but for rot on a sole keeper before the upgrade, which [nothing can find](bugs/old-etcd-values-rot.md) |
| test_known_issues | The two narrowed cases, an assignment and a file named in full, are tests in test_patches and test_read_files. The first expected failure was only renamed |

Of the changes from ddd5af7 to 8cc2502, these removed or replaced something. The others only add tests, cases or assertions.

| Test | Verdict |
| --- | --- |
| test_read_files, other contents | Stricter for reports and large files, but `experiment_of`, by which a branch knows its origin, was no longer checked. It is again |
| test_read_files, a plug-in that asks whether its file exists | Weaker: an expected failure wanted the run to verify without the file, and its successor wants [a refusal by name](bugs/stored-file-seems-gone.md). Both are there now, and the README's row |
| test_read_files, a call that writes | Stricter: the plug-in really writes a log, where it only had a method named like a write |
| test_read_files, the copy's name and an earlier log | As strict: `contents_read` took the place of `pins_of` |
| test_known_issues, a computed name | Stricter: it passes in test_read_files, also on a cluster and in an extension |
| test_scheduler, an added machine | Stricter on which host starts. It now reads the new file for the node, but test_added_machine holds a real node to doing that itself |
| test_rot | Stricter: the expected failure for a large store passes, with the same body. The rig's default keeper is unchanged |
| test_patches | Stricter: the expected failure passes with two tables, and verifies |
| test_misreads, test_api | Stricter: the old case is one of several |

The rule for pauses had come to give 30 s to a pause for a rival that had already ended, which had 10 s before. It has 10 s again.

The first replay from disk in test_parents failed once, with four clusters on three cores of a computer at a load of 200. Machine 2's host took 116 s to start, so the run
went on without it, its scripted kill never struck, and nothing was replayed. The run itself was right. That test and the one before it have always assumed that the kill strikes, and still do.

The argument for [four keepers of five](bugs/four-of-five-wait-after-elections.md) rests on these, read in etcd's source:

- `Step` takes no entry or heartbeat of a lower term, and answers so that the old leader steps down.
- `MustSync` syncs a change of term or vote. So of the two others who elected the fifth keeper, one remembers the term even if a disk is old.
- `ReadAll` and `loadState` take the last state in the log, and check only its commit index, which `raise_term` keeps.
- A candidate takes its term plus one. So none of the three leads in the raised term, in which the fifth may have a forgotten vote.

## Do the bugs' tests fail on 0.4.0?

Each of the 138 bugs with a script has a file here that names an existing test. Those 142 tests were run against 0.4.0, with a missing import failing only where it is used.

| On 0.4.0 | Tests | Bugs, by their best test |
| --- | --- | --- |
| An assertion fails (in five, once a use of something new is taken out) | 77 | 85 |
| An error of the product, such as a wrong refusal | 18 | 17 |
| No end within 90 to 270 s. Many of these bugs are hangs, but the computer was also loaded | 12 | 14 |
| Stops at a new name, field or argument, which shows nothing about the bug | 31 | 22 |
| Expected to fail today too | 3 | |
| Passes: `test_an_outage_of_etcd_puts_nobody_out`, which guards against a first version of its fix | 1 | |

Two later replacements are weaker, by a second reader's verdict. tests/cli/test_going_on.py checks that an extension loses no parents on one machine only, since one of
several may start late and rightly fetch them; its hashes are still compared across machines. tests/service/test_submitted_files.py no longer expects a file that is
first read in a step to be as it was submitted. That case is an expected failure and a known issue.

## After plug-ins got their own processes

A model reviewer read every test that changed or went after 9033a3f. A crashing plug-in no longer takes its caller along, so nothing reached the code that counts
a host's crashes, an attacker's deaths or a crash in a replay's shortcut. Those faults are now planted by `Experiment.plant`. Also back: a hang in an abandoned job,
another initial model that comes from no file, and 10 s of holding the GIL, which had become 5. The searches for `audit.key` had come to meet only Python's own refusal, and
to look for an object that an attack's process never has. They now use native reads, and search the memory.

| What remains weaker | Why |
| --- | --- |
| A path such as `link/../k` gets the file that it leads to | Python's calls refuse it, with advice. Native code gets the `k` beside the link |
| A stored run's plug-in patches for all the others | Removed, since no process has two. Such a run needs 0.5.0, as the changelog says |
| A job has its data as it was submitted | Its successor wants the job to fail if data that it did not carry has changed |
| The tuned attack against `dnc` | The expected failure had one draw in each of 20 steps, and would still fail: 795 against 834, for one rejection. Its successor takes 25 draws. With one draw in 200 steps, tuning gives 8,571 against 8,356, and gave 6,844 on 0.5.0 |
| A job's scorer is seen to look for keys | Its model's process now logs under the name of any other. A find would still fail the job |
| A plug-in that leaves the manifest gets no certificate | A patched builder stands in for a real job, since a plug-in can no longer patch it |
| A referee's hang limit, and a host's or scorer's last words | Their unit tests now fake the use of the processor and the log. test_hangs and test_output hold the real ones |

## The checks that were eased before 0.6.0

No second reader has checked these changes yet.

| What was eased | Now |
| --- | --- |
| The check with bad disks got 8 and 11 cores | It has 4 again, and **fails**. See below |
| That check read zeros in workers' logs from an earlier copy | Hosts now cut such zeros off. The driver also hands the checker each log as it is in the end. Ordered held, but no step followed the one power loss of all |
| Its images were moved to memory | They lie on a disk that others write to again |
| d8503336 waited until all nodes knew a joiner | The wait is gone, and [the bug](bugs/removal-overtakes-a-joiner.md) is fixed |
| ... and claimed the removed machines' ports | [`up` does that](bugs/removed-machines-ports-are-taken.md). A new test takes such a port, and restores the machine |
| d65b6b07 lost a liar's machine only between copies | The wait is gone. The assertion was wrong: it now wants a replay unless the last lie has a copy. A new test kills that host in each of five steps around a multiple of 50, and wants the simulation's bits |
| The rig adds `--machines=4` | Six cases of tests/cli also run on one host, and pass. A script that strikes a host or keeper gets four by default, and test_faults no longer names them |
| A table of 54 limits for returns | It stays. One rule now judges 12 more seeds of each fault. Its term for a power loss, the 3 s until old links break, was added after a first form had been compared with the times |
| Replays did not fail by chance in two tests | They do again, and the old limits hold where none fails. A failure may cost a quick move three steps, also on the way home. In the other test it may send the replay to a second machine |
| c06918c2 bounded the rest after a candidate | The old rests are back beside it, on the same 300 seeds, and pass |
| f9086475 let a plug-in's disk error strike once | The lasting error under `"wait"` is back, and passes. So does a plug-in that reads its own file while its copy rots. Its host is killed, so that the copy is read again |
| [Seven checks](#after-plug-ins-got-their-own-processes) of plug-ins | **Not restored**, for lack of time |
| 50bdd4de counts Bounded's quorum of the drawn | The old rule was wrong: it failed every sound job that draws two thirds or fewer. [The manual](../docs/reference/spec.md#partial-participation) lets the attackers' share of a draw vary, and the checker **still has no rule** for it |
| The simulator's Live allowed 20 s | It allows 10. New scenarios hold the gaps to 1.5 s while a minority's fault lasts, or 3.2 s for a new worker |

Three of 3,000 seeds took over 10 s: 631, 6000069 and 6000220. In each a step needed a slow attacker's input, under `"wait"` or with two of four workers faulty.
The 10 s now count from such an input, as the outside rule counts them from the end of a worker's pause. They never end later than the 20 s did.

One lead is open. With one more random draw, seed 6000117 went 24 s and eight elections without a commit: two links were cut for good under `"wait"`, and the members kept changing.
Its attempts are given up after 0.2 s, not 10. It was not tried with the real limits.

### The check with bad disks, on 4 cores again

**Neither its driver nor its seed had been kept.** [The new driver](../tests/testers/bad-disks) follows [the account](checking-from-outside.md#bad-disks-before-060), with seed 1, chosen beforehand.
The models, the liars, and the faults' order, victims and lengths are guesses. Damage spares logs. The checker is checks/promises, which is stricter than it was.
It does not look for tracebacks, nor at whether a bad disk is shown.

`many` ran once, on f51af53a with the fixes above. For its first seven minutes a test and the static checks shared its cores. It ended after 4 of its 12 faults.

| Promise | Result |
| --- | --- |
| Durable, Ordered, Fair, Bounded, and all 46 steps verify | Hold |
| Live | **Broken 5 times**: gaps of 11, 21 and 41 s, a return after 28 s, and no commit in the 247 s after a power loss of all, with 48 elections |
| Stalls are visible | **Broken 20 times**. The ten that were printed said `running` 5 to 6 s after a step. Not traced |

The status, the logs and the code point to a circle.

1. Hosts stand still for longer than the 0.5 s after which they count as gone. So leaders and members keep changing.
2. By chance some stand still more than the median, and are named slow. That too costs an election, or moves their workers.
3. Moved workers need replays. One that nobody has asked for in 6 s is given up, and so is one that a returning host might shorten. One host gave up 20 in 90 s, and ended one.
4. Replays give way to all else. In one sample they had 0.2 of a core, against 1.6 for hosts, 0.8 for nodes and 0.5 for etcd.

An attempt broke the first two. While most hosts keep standing still, silence counts from 2.5 s, a leader has 6 s for its beat, and only a hung disk is newly named.
In [the simulator](../tests/simulation/test_crowded_cores.py) it leaves no election where there were two.
With it, `many` ran again on the same seed and cores, and was stopped after five faults for lack of time. Commits resumed 134 s after the power loss, where 30 are allowed, and seven earlier gaps took 10 to 30 s. **So it is not enough.**
[crowded-cores](crowded-cores.md) has the causes that it missed, the fix, and the check's figures since.

`window` and `transformer` [ran later](crowded-cores.md#the-parts-that-had-never-run). `plugins` ran only as a trial of the driver, with two faults and beside other tests. All its steps verified.
Removing a dead machine cost it 34 s, since every host restarts.

## Second readings of 914a20f7 to aada4f44

| Test | Verdict |
| --- | --- |
| test_every_role, its roles | Stricter: its first form could strike neither etcd nor a repeater, and so never ended. The 220 steps only make room for those. But a job's plug-in process had become optional, since the scheduler's machine need not have one. It is struck again, wherever it runs |
| test_every_role, the list of processes | As strict: the one list names every machine's, and each known role is still required |
| test_every_role, a paused fork server | Had no bound but the suite's 120 s. It must now be woken within 10 s, not counting times in which the whole computer stands still. The commit after that is not timed, since a busy disk could delay it |
| `slow_steps` | As strict: its four tests keep the 20 s that all had. They plant steps of up to 15 s, and their assertions are unchanged |
| test_recovery, a machine that returns empty | As strict: the six old cases have their old steps and limit. In the added ones each failed replay is allowed its own 4 s. That is lax for a failed fetch, which counts too and takes 0.2 s |
| test_alike, a computed name | Stricter: the expected failure passes in four forms, and the form that still fails is another |
| test_alike, verifying under another value | **Weaker, and not restored.** The expected failure wanted the run to verify, which needs the value in the run, and that [may be a secret](bugs/verify-needs-the-runs-variables.md). Its successor wants no value stored, and a refusal by name |
| test_borrowed_room | Was weaker: a replay of 61 steps would do, and 69 had been wanted. It wants 69 again, less any steps in which those workers were late. Restarting the run and removing an early replay's result are sound, since otherwise no long replay need happen |
| test_task, "counting" | As strict: it is still refused, and the message must now name the state. Two other cases still reach the check that repeats |
