"""From a step's inputs to its aggregate. `step.py` has the order of the work."""
