"""The one keeper at a time that takes jobs from their submission to their deletion."""
