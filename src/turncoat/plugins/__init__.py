"""The processes in which a researcher's defense, attack or optimizer runs, and the calls to them."""
