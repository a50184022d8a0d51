# What holds up the main job on 16 machines, once relief keeps none out?

[The whole job](main-job-under-faults.md#where-its-time-went) took 207 ms a step against a limit of 48, with 5 of 16 machines relieved. Three questions need separate virtual machines,
since one computer has neither their links nor their hypervisors. The targets name 16 of 8 cores, so no smaller pool answers them.

1. How fast is the job with no relief, with a quick mend of the old rule, and with one rule on cost?
2. What lies on a step's critical path then, by a trace of every host's threads?
3. What does each change to that path gain by itself, and what do all gain beside 0.8.0?
