"""The processes that compute a machine's inputs on its GPUs, since each worker cannot have a context."""
