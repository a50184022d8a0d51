"""A look between the two writes that begin a block ends no process."""

from unittest.mock import Mock

from turncoat.system import watchdog


def test_a_new_limit_is_not_judged_by_the_last_blocks_clock(monkeypatch):
    monkeypatch.setattr(watchdog, "HangClock", lambda limit_s: Mock(look=lambda _: "" if limit_s else "hung"))
    monkeypatch.setattr(watchdog, "os", Mock())
    watcher = watchdog.Watchdog()
    watcher.look(0)
    watcher.shared[watchdog._LIMIT_S] = 30.0
    watcher.look(0)
    assert not watcher.verdict
