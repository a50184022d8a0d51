"""The frames and calls between hosts and keepers."""
