"""Asking a machine's workers for their inputs, and waiting for the answers."""
