"""What a caller does with the processes that `system.processes` starts.

A `Supervised` program is started again whenever it dies. A `CleanProcess` answers calls to our functions,
and shares nothing with its caller. A `ForkPool` spreads small jobs over copies of its caller.
"""
