# moved-worker-adopts-steps-twice

**Found by:** a model tester of the shared cluster.

**How it showed.** A machine was paused, and its workers moved. When it woke, their old processes logged steps that they had logged elsewhere.

**Cause.** A host told its workers of every step that it caught up with.

**Fix.** It tells them at once only of a step whose record it had a part in. The others wait until it is a member again. `Begin.moved_at` then says
after which step workers last moved to it, and they take that state as a whole, with a logged rejoin. A host that ends while it is left out does the same for its last step.

**Not done.** To stop the workers on a `Begin` that moves them is not enough: a paused host is sent none, and the next that it hears has them home again.

**A wrong guess.** At first any record that a host had a part in counted. In the simulator's seed 1582 a deposed leader gave it more workers before that
record committed. So a host forgets its proposals when workers move.

**Cost.** One field in `Begin`. After an election by a host that had missed the last step, workers of machines that missed steps rejoin though they may not have moved.

**Test.** The simulator's checker of Ordered now follows each worker over all machines, and tests/simulation/test_planted.py plants this bug.
`test_a_worker_that_may_have_run_elsewhere_rejoins_past_those_steps`, in tests/host/test_backlog.py.
