"""A job keeps what its plug-ins write in `outputs`, and nothing else."""

import pytest

from tests.service.lasting import lasting_cluster
from turncoat import Run

WRITING = """
def defend(rows, step):
    for name in (f"logs/{step}.txt", "elsewhere.txt"):
        with open(name, "w") as file:
            file.write(str(step))
    return rows.mean(0)
"""


@pytest.mark.cluster
def test_a_jobs_outputs_are_fetched_with_it_from_each_machine(tmp_path):
    with lasting_cluster(tmp_path, "--machines", "2") as lab:
        lab.spec.with_name("writing.py").write_text(WRITING)
        sets = "steps=3", "workers=4", "outputs=['logs']", "defense={file='writing.py'}"
        [job] = lab.admin.submit(lab.spec, sets, machines=1)
        ended = lab.admin.wait(job)
        assert (ended.state, ended.reason, ended.machines) == ("finished", "", [1])
        fetched = lab.admin.fetch(job, tmp_path / "out")
    files = [path for path in (fetched / "outputs").rglob("*") if not path.is_dir()]
    assert {path.relative_to(fetched).parts[1] for path in files} == {"1"}
    assert {(path.parent.name, path.name, path.read_text()) for path in files} == {
        ("logs", f"{step}.txt", str(step)) for step in (1, 2, 3)
    }
    assert Run(fetched).verify([3])
