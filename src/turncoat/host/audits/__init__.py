"""Putting a step before peers, owners and referees."""
