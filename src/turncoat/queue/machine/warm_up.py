"""What a node's starter has loaded before it forks a job's programs. Importing this module loads it."""

from concurrent.futures import ThreadPoolExecutor

from turncoat.training.data.sources import preload_default

with ThreadPoolExecutor(1) as beside:  # unpacking frees the interpreter, and ends before any fork
    beside.submit(preload_default)
    import turncoat.launch.fork_server_main
    import turncoat.launch.host_main
    import turncoat.queue.machine.bundle_builder
    import turncoat.queue.watch
    import turncoat.training.cost
    import turncoat.training.prepare  # noqa: F401
