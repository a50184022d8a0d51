# Why does a sound cluster leave honest inputs out?

With no fault, 16 machines admitted 93 to 99.9% of them, and lost them by whole machines. That changes the attackers' share. The first guess was the
deadline for inputs. [Hosts' logs](where-the-time-goes.md#pushed-further) showed that it was the cause only on one badly robbed machine.

## Workers who move

A worker whose momentum was elsewhere was late until it came. That is right after a crash. But most moves have no crash: a machine is relieved, returns, or started late.

| Option | |
| --- | --- |
| Fetch the momentum ahead and keep it up to date, as a returning host does | Not built. It needs the recent models, so five machines, and the takers' cores are not idle |
| Wait for all momentum | A replay takes 0.3 to 12 s, and a crash must not cost that |
| **One step waits for a transfer** | The leader names the workers whose old host is alive, has them, and has no slow link or disk. The wait ends after 3 s |

It replaces a returning host's own rule for when to be awaited. It costs one step of 0.5 to 1.3 s in the main job, where one to three steps of 0.6 to 0.9 s had lacked inputs.

The first version also waited for a host that was itself still replaying a parent, and the second for a transfer that was fetched together with a replay.
The simulator showed both as a stall of 3 s.

## Hosts that stand still

Most standstills of over 0.3 s came just after a build, where a host asks for the next inputs. When commits fall behind, or workers arrive, each input needs a new block of
the arena, and those virtual machines took about 4 ms for each. So a host with 140 workers was silent for 0.6 s and was put out. Its workers moved to hosts that then needed new blocks too:
one job went from 16 machines to 11 within two steps.

| Option | |
| --- | --- |
| Longer limits on silence for many workers | A paused machine would cost as much more |
| Get the pages on another thread | An input may then be written first, and stay in small pages |
| Get all blocks at the start | Up to 1.2 GB that most runs never use, and moves still need more |
| **Repeat the last ping between blocks** | A paused or robbed process sends none. Such a host counts neither as lagging nor as slow |

## What it gave

Sixteen machines in turns, with 7 to 30% of their wanted time withheld. Each figure is one run. That a repeated ping excuses lag and slowness came after these.

| Honest inputs admitted | 0.7.0 | With both changes |
| --- | --- | --- |
| The main job, 150 steps | 100%, in a run that moved nobody | 100% and 100%, in runs that relieved machines |
| 2,048 workers, 40 steps | 97.9%, and a step of 4.4 s | 100% |
| 8,192 workers, 24 steps | 93.1%, on other machines | 99.0% |

At 8,192 a host that waited 3 s for memory was put out for lagging, and a machine's 770 MB of momentum took over 3 s to come home.
On machines that lost up to 57% of their time, hosts were still put out for standing still half a second in steps of 3 s, and 96% were admitted.
So the limits that grow with the model now also grow with a machine's workers. Limits that follow the last steps' time would not know the first step's.
