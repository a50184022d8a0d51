# Showing where a step's time goes

Each host logs its phases on its own disk, where no page, report or `fetch` reaches them.

| Way to the scorer | Verdict |
| --- | --- |
| Fetch each `phases.jsonl` | It grows with steps × machines, and is lost with its machine |
| In the record or the lab's file | Their hashes would depend on timing |
| In the leader's heartbeat | Every host polls that, and a new leader starts from nothing |
| One key in etcd for each machine (chosen) | One small write in 5 s, on a thread of its own. The protocol does not change |

The follower logs the means as events, and not in a file of their own, because a job's three logs are already saved, restored and fetched. One is logged
each time that the steps grow by a quarter: under 32 kB for 10 million steps on 256 machines. So a live page can lag by a fifth of the run.

The phases cannot name the slowest machine, since each ends with a message or an exchange for which all hosts wait. So hosts also time their own workers' last input.
A machine that is slow only in combining is not found that way, but only if the leader names it as slow.
