# What does the protocol cost the leader?

`python -m bench.control_plane WORKERS MACHINES` drives the real state machines of a whole cluster in one thread.

## On real machines

The question: on 64 machines, is the leader's loop or its link what a step of 512 or 4,096 workers waits for, and does the seal come before the result?
The benchmark has no sockets, no GIL and no tail, and 64 hosts do not fit on one computer.
