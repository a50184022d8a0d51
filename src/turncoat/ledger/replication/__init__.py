"""How a keeper's copies of runs stay whole, current and checked."""
