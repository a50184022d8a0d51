"""`turncoat search`: an attack's most harmful settings, and the least share that breaks a defense."""
