"""Reads back what a stored SVG or PDF file shows, and compares it with the figure that the runs give."""
