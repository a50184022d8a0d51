"""The daemon of a machine in a shared cluster, with its HTTP interface and dashboard."""
