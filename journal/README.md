# Journal

One file for each design decision: the problem, the options with their numbers, and what went wrong. Figures here are
those of the day, often from a loaded machine. The current ones are in [docs/figures.md](../docs/figures.md). [bugs/](bugs)
has one file for each bug: who found it, its cause, its fix and its test.

| Entry | Question |
| --- | --- |
| **Start here** | |
| [before-the-design](before-the-design.md) | Which measurements does the design rest on? |
| [papers](papers.md) | Where does Turncoat differ from its sources, and which of them were read? |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What did the fixes of 0.5.0 and 0.9.0 cost in speed? |
| [weakened-promises](weakened-promises.md) | Which of 0.6.0's weaker promises are limits, and which were bugs? |
| [wrong-answers-that-remain](wrong-answers-that-remain.md) | Which wrong answers remain, and why? |
| **The step** | |
| [step-protocol](step-protocol.md) | Where does the protocol differ from the starting design, and why? |
| [exchanges](exchanges.md) | Should pieces travel, or only their sums? |
| [short-sums](short-sums.md) | Where do the bytes between machines go, and how few can they be? |
| [probes](probes.md) | What must a machine reproduce before it computes for a run? |
| [checks-made-once](checks-made-once.md) | Why did a language model wait minutes for step 1, and what may be kept of its check? |
| [models-state](models-state.md) | How are late state, kept views and a model's threads ruled out? |
| [repeaters](repeaters.md) | How is an input caught that depends on its process? |
| [plugin-costs](plugin-costs.md) | What does a researcher's own code cost? |
| [repeats-paid-ahead](repeats-paid-ahead.md) | How does a plug-in's first dispute not stall the run? |
| [stalls-that-remain](stalls-that-remain.md) | Which stalls and gaps were left, and why? |
| [step-speed](step-speed.md) | Where does a step's time go? |
| [where-the-time-goes-on-one-computer](where-the-time-goes-on-one-computer.md) | What binds Zen 3, and how near are the kernels to its limit? |
| [step-order](step-order.md) | In which order should a step's work get the cores, and how can that be measured? |
| [data-plane](data-plane.md) | How near is a step to its roofline, and what did each change gain? |
| [discarded-work](discarded-work.md) | When does a plug-in's error on a seal or a candidate count? |
| [early-seal](early-seal.md) | Must a seal wait for the last commit? |
| [trailing-commits](trailing-commits.md) | What must a step wait for? |
| [leader-cost](leader-cost.md) | What does the protocol cost the leader? |
| [host-python](host-python.md) | What does a host's Python cost a step on 16 machines? |
| [many-workers](many-workers.md) | What grew with the workers, and what is left of it at 32,768? |
| [next-step](next-step.md) | How is the next step to run, on one computer and on many? |
| [one-host](one-host.md) | How many hosts does one computer need, and what does a fault cost with one? |
| [one-computer](one-computer.md) | What lies in series on one computer, and what shortens it? |
| [head-start](head-start.md) | How soon can the next inputs begin? |
| [right-of-way](right-of-way.md) | Who gets the GIL while all cores wait? |
| [four-hosts-tail](four-hosts-tail.md) | Why did commits come unevenly with four hosts on one computer? |
| [group-sums](group-sums.md) | How can sums be short, within 0.1% and checked by algebra? |
| [four-rounds](four-rounds.md) | How few rounds and bytes can a step take between machines? |
| [packed-pieces](packed-pieces.md) | How few bytes and rounds can the median and Krum take between machines? |
| [checked-frames](checked-frames.md) | Where is a vector between hosts checked, and what follows if it is spoilt? |
| [switchboard](switchboard.md) | What do a step's requests cost a host and its workers, and how is a flood kept from slowing it? |
| [baseline-figures](baseline-figures.md) | What did 0.3.3 measure, before that data plane? |
| [earlier-figures](earlier-figures.md) | What did 0.4.0 to 0.6.0 measure? |
| [participation](participation.md) | How are a few workers drawn for a step, and what if they yield no quorum? |
| [step-times](step-times.md) | How do the hosts' phases reach a page, a report and `fetch`? |
| [slice-owners](slice-owners.md) | What can an owner check when pieces do not travel? |
| **Training** | |
| [worker-input](worker-input.md) | How can a worker's input cost less than a plain gradient? |
| [any-model-input](any-model-input.md) | How does any PyTorch model get the fast path, and why was the baseline slow? |
| [running-statistics](running-statistics.md) | Where do BatchNorm's statistics and a worker's own state lie, and how are they combined? |
| [real-speed](real-speed.md) | What does a large model's input cost, and which passes can go? |
| [task-mistakes](task-mistakes.md) | Who holds the data, and which odd labels, models and test sets gave wrong results? |
| [kinds-of-data](kinds-of-data.md) | Who says what examples are, and how are short shards topped up? |
| [branch-reading](branch-reading.md) | How does a branch read other data as its origin did? |
| [going-on](going-on.md) | How is a run extended or branched, when its manifest cannot change? |
| [repeatable-gradients](repeatable-gradients.md) | What makes an honest gradient the same everywhere? |
| [rarely-wrong-plugins](rarely-wrong-plugins.md) | How does a model that is wrong once in a thousand calls convict nobody? |
| [true-endings](true-endings.md) | When has a run finished, and who decides? |
| [rounding](rounding.md) | How are inputs rounded to 8 bits, cheaply and without bias? |
| [encoding](encoding.md) | When do 8 bits change a result, and how does a run know? |
| **Defenses and attacks** | |
| [defense-kernels](defense-kernels.md) | How is each rule fast, with the same bits on every processor? |
| [buffer-ends](buffer-ends.md) | How does each kernel stay within its buffers, and how is that tested? |
| [defense-plugins](defense-plugins.md) | Which scope does a plug-in mean, and where does a defense's state live? |
| [defenses-on-inputs](defenses-on-inputs.md) | How does a researcher's defense run about as fast as a built-in one? |
| [median-and-pairs](median-and-pairs.md) | How near are the median's and Krum's kernels to the processor's limits? |
| [slow-defenses](slow-defenses.md) | What can mixing, bucketing, Bulyan and the geometric median leave undone? |
| [bounds](bounds.md) | Which bound can a defense state for a step? |
| [attacks](attacks.md) | How can an attack be replayed without storing it? |
| [attack-plugins](attack-plugins.md) | How is a researcher's attack replayed, given state, and counted only when it lies? |
| [own-modes](own-modes.md) | Which processes load a model, and what do its first lines reach? |
| [frozen-folder](frozen-folder.md) | Which files does a plug-in see? |
| [file-calls](file-calls.md) | Who sees a look at a far file, or a native read? |
| [shadow-folder](shadow-folder.md) | How are a researcher's files kept from a check or a replay? |
| [authors-task](authors-task.md) | How does a node know that it builds the author's task? |
| [one-snapshot](one-snapshot.md) | Why does a plug-in see the same files in a job as in a simulation? |
| [plugin-processes](plugin-processes.md) | Where do a defense, an attack and an optimizer run, and how are they called? |
| [audit-key](audit-key.md) | How is the draw hidden from an attack that knows the spec, and still repeatable? |
| [true-attacks](true-attacks.md) | When is an attack what its paper says, and when has it struck? |
| [attack-tuning](attack-tuning.md) | How does an attack find its strength against a defense? |
| [headline-divergence](headline-divergence.md) | Is the headline's divergence a bug, and which rate lasts 20,000 steps? |
| [study](study.md) | Do 8 bits and slices distort a study's results? |
| [suspicion-and-search](suspicion-and-search.md) | Where do a defense's scores lie, and how is the worst case found? |
| **The ledger** | |
| [keeper-files](keeper-files.md) | How do keepers store a step? |
| [keeper-memory](keeper-memory.md) | Why did keepers grow, what do they keep cached, and how is a run fetched without a node's disk? |
| [parents](parents.md) | How does a worker get its momentum back after a crash? |
| [quick-recovery](quick-recovery.md) | How can a lost machine cost one step, and its workers only a few? |
| [storing-inputs](storing-inputs.md) | What does a step that stores all inputs cost, and what bounds a replay? |
| [thinning](thinning.md) | How does a keeper know what it has thinned? |
| [small-disks](small-disks.md) | How does a job of 60M parameters fit on small disks? |
| [etcd-client](etcd-client.md) | How do commits go on when an etcd member falls silent? |
| [many-machines](many-machines.md) | What grew with the square of the machines, and what do 64 and 128 real ones show? |
| [sixteen-machines](sixteen-machines.md) | What holds up the main job on 16 machines, once relief goes by cost? |
| [where-the-time-goes](where-the-time-goes.md) | What does the main job wait for on 16 machines, beside their limit? |
| [every-input](every-input.md) | Why does a sound cluster leave honest inputs out? |
| [planned-moves](planned-moves.md) | How can workers and machines come and go without stalling a step? |
| [last-step-packing](last-step-packing.md) | What can the rounds between computers be spared? |
| [three-rounds](three-rounds.md) | Can a step wait less often for its slowest core? |
| [mesh](mesh.md) | How do frames move between hosts, without a thread for each peer? |
| [packet-loss](packet-loss.md) | How does a step keep its speed when every link loses packets? |
| [commit-cost](commit-cost.md) | Where did etcd's and the keepers' time go? |
| [rejoining](rejoining.md) | How does a member return without a stale vote? |
| [etcd-log-rot](etcd-log-rot.md) | How is rot in etcd's log told from a torn write? |
| [keeper-identity](keeper-identity.md) | What may a keeper trust before it wipes, and when may a restart do without one? |
| [deleting-in-the-ledger](deleting-in-the-ledger.md) | What do keepers, launcher and node destroy, and why is that safe? |
| **Running and checking** | |
| [supervision](supervision.md) | Who restarts processes, and why does none outlive its run? |
| [scripted-faults](scripted-faults.md) | How does a fault strike in its phase, and once? |
| [faults-from-outside](faults-from-outside.md) | What do pauses, kills and liars cost a real run, and what did they expose? |
| [simulator](simulator.md) | How are rare coincidences of faults found and repeated, and what did they show? |
| [quick-tests](quick-tests.md) | What does each test cost, and how do they share the cores? |
| [checking-from-outside](checking-from-outside.md) | How are the promises checked on real machines, and did they hold? |
| [main-job-under-faults](main-job-under-faults.md) | Does the new step keep every promise through the whole main job, and how long does that take? |
| [checker-errors](checker-errors.md) | When a check fails, is the system wrong or the checker? |
| [loosened-checks](loosened-checks.md) | Which checks of the protocol had been loosened, and what holds now? |
| [typed-failures](typed-failures.md) | How does one process learn whose fault another's error was? |
| [retries-of-a-run](retries-of-a-run.md) | Does every retry in a run end, hand its work on, or show its cause? |
| [large-model-under-faults](large-model-under-faults.md) | What do faults cost a model of 60M parameters, and do the old leads repeat? |
| [visible-stalls](visible-stalls.md) | Who says that a job is stalled? |
| [fault-gaps](fault-gaps.md) | How long does a fault stop the commits, and how is that counted? |
| [return-times](return-times.md) | How soon are a machine's workers back on real machines? |
| [returning](returning.md) | How does a machine come back quickly, without holding up the others? |
| [counting-returns](counting-returns.md) | How can an outsider tell that a machine is back, once its workers have moved? |
| [preview-and-seal](preview-and-seal.md) | How does what an attack saw follow from what was admitted? |
| [crowded-cores](crowded-cores.md) | Why did elections and replays feed each other on crowded cores? |
| [slow-machines](slow-machines.md) | How is a slow machine told from the healthy ones that wait for it? |
| [relief-by-cost](relief-by-cost.md) | When does it pay to take the work off a machine? |
| [bad-disks](bad-disks.md) | What does a hung, dead or full disk cost a job, and whose error is it? |
| [fair-share](fair-share.md) | How do workers get a share of the cores, and still run behind their host? |
| [late-steps](late-steps.md) | Where does a fault's time go on real machines, and what was wasted? |
| [long-run](long-run.md) | Does a whole experiment of 20,000 steps under faults stay flat, fit its disk and verify? |
| [operating](operating.md) | Do the examples for Slurm, systemd and Prometheus, and replacing a keeper, work as written? |
| [assumptions](assumptions.md) | Do etcd, PyTorch and Linux do what the code takes on trust? |
| [releases](releases.md) | How is a new version held to what a release stored, and to input that nobody tried? |
| [simulate](simulate.md) | How does `simulate` get the bits of `run`? |
| [verify](verify.md) | How little must be replayed to check a step? |
| [flaws](flaws.md) | How does a fix change bits while stored runs and waiting jobs keep theirs? |
| [token-files](token-files.md) | How is a file larger than memory stored once for all runs? |
| [metrics](metrics.md) | Where do a metric's figures lie, and how do reports know them? |
| **The shared cluster** | |
| [queue-scheduling](queue-scheduling.md) | Whose job runs when? |
| [job-placement](job-placement.md) | Where does a job run, and when does it share machines or pause another? |
| [small-jobs](small-jobs.md) | Why does a small job get one machine, and what does it still cost? |
| [following-the-pool](following-the-pool.md) | When does a running job take machines, and when is a silent one dropped? |
| [changing-a-cluster](changing-a-cluster.md) | How do the release and the keepers change under jobs? |
| [gpu](gpu.md) | How do 512 workers share one GPU, and what limits the step then? |
| [warm-starts](warm-starts.md) | How does a job start in a second? |
| [starting-processes](starting-processes.md) | How many ways to start a process are needed? |
| [queue-storage](queue-storage.md) | Where do the queue and its files live? |
| [job-logs](job-logs.md) | What is a resume for a job that outlives its schedulers, and how do they all log the same? |
| [saved-logs](saved-logs.md) | Whose copy of a running job's logs is the true one? |
| [job-outputs](job-outputs.md) | How do a job's outputs arrive, or get missed? |
| [job-files](job-files.md) | When may a job's file be removed, and when is it trusted? |
| [deleting-in-the-queue](deleting-in-the-queue.md) | What does the queue delete or overwrite, and why is each safe? |
| [retries-in-the-queue](retries-in-the-queue.md) | Does every retry of the queue, the server and the keepers end, hand its work on, or show its cause? |
| [one-fact-for-queue-and-ledger](one-fact-for-queue-and-ledger.md) | What stops a host whose node never hears of a cancel, a pause or a move? |
| [sweeps](sweeps.md) | How does a report find the table in a set of runs? |
| [checked-tables](checked-tables.md) | What makes a table checkable, and how do trackers and shards stay out of the way? |
| [federated](federated.md) | How do epochs, weights, a researcher's `train` and attackers who are always drawn fit an audited run? |
| [declared-inputs](declared-inputs.md) | Which variables, folders and libraries does a plug-in get? |
| [experiment-identity](experiment-identity.md) | What makes two runs one experiment? |
| [pages](pages.md) | How do reports and the dashboard stay small for long runs? |
| [keys](keys.md) | Which key may vouch for what, where do secrets lie, and what does a browser hold? |
| [sandbox](sandbox.md) | What may a job's code open, and what does it hold? |
| [outward-calls](outward-calls.md) | How is a job kept from other processes, and from files' modes? |
| [retention](retention.md) | Who decides how long a job is kept? |
| [record-of-clients](record-of-clients.md) | Did what clients were told under faults keep the promises? |
