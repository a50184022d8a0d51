"""Calls a shared cluster."""
