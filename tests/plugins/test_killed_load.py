"""A `load` that is killed may have left half a cache, which no silent second try may read."""

import pytest

from tests.lab.small_runs import simulated
from tests.plugins.files import write
from tests.plugins.test_frozen_folder import HERE
from turncoat.process.clean_process import Killed

CACHING = """
def load():
    if not (cache := HERE / "cache").exists():
        with cache.open("w") as file:
            print(*range(100), file=file, flush=True)
            if os.readlink(f"/proc/self/fd/{file.fileno()}") == str(cache):  # and not a check's shadow
                os.kill(os.getpid(), 9)
            print(*range(100), file=file)
    y = np.array(cache.read_text().split(), int) % 2
    return dict(x=np.eye(2)[y], y=y)
"""


def test_a_simulation_does_not_begin_again_after_it(tmp_path):
    with pytest.raises(Killed, match="half a file"):
        simulated(tmp_path, cores=1, workers=4, steps=1, data={"file": write(tmp_path, "e", CACHING, HERE)})
    assert len((tmp_path / "cache").read_text().split()) == 100
