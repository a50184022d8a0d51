"""A clean process takes and gives more bytes than MessagePack holds in one."""

import numpy as np

from turncoat.process import clean_process

CALLED = """
from turncoat.process import clean_process
clean_process.PART_BYTES = 100

def backwards(data: bytes, count: int) -> bytes:
    return data[::-1] * count
"""


def test_large_bytes_travel_in_parts(tmp_path, monkeypatch):
    (tmp_path / "large_call.py").write_text(CALLED)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(clean_process, "PART_BYTES", 100)
    from large_call import backwards

    state = np.arange(1000, dtype=np.float32).reshape(4, -1)
    assert max(map(len, clean_process._in_parts(state.data))) == 100
    assert clean_process.run_apart(backwards, state.data, 2) == state.tobytes()[::-1] * 2
