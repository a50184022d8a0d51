# The report and the dashboard

## The problem

A run of 20,000 steps and 512 workers has 26 MB of metrics, most of it lists of worker ids. A report on it
should be quick and small enough to mail, and a dashboard that shows it must cost the cluster under 3%.
`python -m bench.pages` gives the figures below. The machine was shared, with a load of 35 to 150 on 32 cores,
so each time is given as the range of two runs.

## One reader, thinned curves

| Reading that run | Time |
| --- | --- |
| Every field of every line | 390 to 570 ms |
| Only the fields that curves need, then thinning and JSON | 130 to 230 ms |
| The same when 10 lines are new | 5 to 6 ms |
| The same when nothing is new | 0.2 to 0.3 ms |

So a `Trace` skips the id lists and remembers where it stopped, and the node keeps one for each watched run.
It checks that its last line is still in place, because a new scorer may write the file anew.

A curve has at most 400 points. Taking every 50th step would hide what people look for, the one long step or
the one strike, so a point carries the least and greatest value of its stretch, and a cell of the timeline the
gravest event. In the first drawing a one-point spike was nearly invisible, as a pale band with no width, so
the report's bands have an edge. Likewise a tile showed 99.97% of inputs admitted as 100.0%; only all is 100% now.

## A report without scripts

The report is Matplotlib's SVG in a page with no script. The figures on the page are the ones exported for a
paper, a viewer that blocks scripts shows everything, and a name cannot run as code even if escaping failed.
The price is time, nearly all of it Matplotlib's: 1.9 to 2.9 s and 0.6 MB for the long run, and 12 s for the
study's 324 runs. The study's page was 15.5 MB until its small panels were thinned to 75 points; it is 6.8 MB.
Drawing in the browser would be quicker but needs a second set of figures for export, and was not built.

## A dashboard that polls

The dashboard draws its own SVG from the same thinned curves, since drawing with Matplotlib every two seconds
would keep most of a core busy. It polls rather than holding a stream open: a poll keeps no state for a client,
and survives a node's restart with no extra code.

With one job of 32 workers on 8 cores, over 32 alternating windows of 6 s:

| Page | Steps a second, ± standard error | Nodes | Chromium |
| --- | --- | --- | --- |
| Closed | 21.6 ± 0.6 | 0.078 cores | 0.007 cores |
| Open | 21.2 ± 0.5 | 0.089 cores | 0.044 cores |

The speeds differ by 1.9% ± 3.4%, which is too noisy to show a limit of 3%. Processor time is the better
measure: the page adds 0.011 cores on the nodes and 0.037 in the browser, together 0.6% of those 8 cores. That
leaves out etcd's share of the requests. A first try, with windows in plain alternation
while the machine's load tripled, gave 9.5 against 8.5 steps a second at the same processor cost; the windows
now run closed, open, open, closed, which cancels a steady drift.

## A job that stands still

A step is measured only once the next has committed, so a stalled job's grid showed the step before the last, and marked the workers who were absent there. Those who
caused the stall had been present in every committed step. Measuring the last step at a stall would have added an evaluation that depends on timing. Reading the names
from the reason fails beyond twelve. So the leader's heartbeat carries the workers whose inputs it lacks, and the page reads the unmeasured records from the keepers.

## Small rules of display

- A stall lasts from the commit before it to the one after, or to the run's end. If the run was paused or stopped meanwhile, its length is unknown, unless a cancel ends it. It then lasts until the cancel, with the time for which the run was down.
- A table's colours go half by value and half by rank.
- Only all is 100%, and only none is 0%. Only a finished job has final figures.
- The time left follows the last 10 seconds' steps, leaving out any stall.
- A node keeps its latest 8 reports, and draws an ended job's as soon as its `view` is asked for.

## Recent times, and cancelling

A job that fell from 29 to 1.4 steps a second showed its old phases, and the wrong machine, for 90 s. The log had only means since the start, written whenever the steps had grown by a quarter.
A window in every event would have been logged no sooner. A file of its own, rewritten every 5 s, would have needed its own way from the scorer's machine to each node.
So the same events carry the last 10 s when those differ by half, and one is written when that changes. A limit on their rate keeps a flickering job's log small, at the price of figures that are up to two minutes old.

A session could only read, since a cookie goes to every port of a host, and its value also works as the header. So only a session that has no cookie, and asks for it, can cancel.
