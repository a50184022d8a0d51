"""Secrets and certificates, and what the processes that may not hold them get in their place."""
