"""The whole check on one computer: several researchers' jobs on a pool of machines, under faults."""
