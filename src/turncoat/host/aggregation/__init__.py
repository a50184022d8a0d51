"""From a step's inputs to its aggregate. `teamwork.py` has the order of the work."""
