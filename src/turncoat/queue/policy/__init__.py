"""Which jobs run, where, and when. The scheduler carries these decisions out."""
