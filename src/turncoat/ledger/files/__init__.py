"""One copy of a run on a disk: its format, and how it is written and read."""
