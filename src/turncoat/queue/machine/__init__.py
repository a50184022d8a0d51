"""The processes that a node runs for jobs, and whether it is fit to."""
