"""This installation's release."""

from importlib.metadata import version

RELEASE = version("turncoat")
