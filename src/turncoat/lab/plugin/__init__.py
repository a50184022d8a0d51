"""A researcher's own attack, which runs in a process of its own.

`guard`, `whole` and `worker_calls` are the caller's side. `hooks`, `view` and `job` run beside the plug-in.
"""
