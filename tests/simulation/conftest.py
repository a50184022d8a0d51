import pytest


@pytest.fixture
def slow_steps(monkeypatch):
    """For a scenario in which a sound step takes about as long as Live allows for a recovery."""
    monkeypatch.setattr("tests.simulation.promises.RECOVERY_S", 20.0)
