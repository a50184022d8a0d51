"""Getting the model and the workers' momentum back after a crash or an absence."""
