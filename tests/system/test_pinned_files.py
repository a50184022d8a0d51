"""A file that is replaced over and over does not keep a job from getting to work."""

from types import SimpleNamespace

from turncoat.launch import pinned_files


def test_each_restart_for_a_replaced_file_leaves_the_next_process_more_time(tmp_path, monkeypatch):
    clock = SimpleNamespace(now=0, monotonic=lambda: clock.now)
    monkeypatch.setattr(pinned_files, "time", clock, raising=False)
    monkeypatch.setattr(pinned_files, "landlock_version", lambda: 1)
    monkeypatch.setattr(pinned_files._Held, "wasted_bytes", lambda _: 1 << 60)
    (tmp_path / "saved").touch()

    def lifetime(replaced_after_s=3):
        born = clock.now
        wastes_room = pinned_files.watch_pinned(SimpleNamespace(split_folders=lambda: [tmp_path]), tmp_path)
        clock.now += replaced_after_s
        while not wastes_room():
            clock.now += 3
        assert wastes_room()
        return clock.now - born

    assert [lifetime() for _ in range(9)] == [3, 60, 120, 240, 480, 960, 1920, 3600, 3600]
    assert [lifetime(10_000), lifetime()] == [10_000, 60]
    clock.now += 10_000
    assert lifetime() == 3
