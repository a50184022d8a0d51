"""The probe at a start calls `train` as if for steps 1 to 3. What it saves then must reach nobody."""

import pytest

from tests.service.lasting import lasting_cluster

SAVING = """
import torch

def train(model, batches, loss, step, worker):
    optimizer = torch.optim.SGD(model.parameters(), 0.05)
    for x, y in batches:
        optimizer.zero_grad()
        loss(model(x), y).backward()
        optimizer.step()
    with open(f"{folder}/{{step}}-{{worker}}", "w") as file:
        file.write(str(len(batches)))
"""
SETS = "workers=4", "worker={file='saving.py', local_steps=4}", "optimizer.worker_momentum=0"


def saved(steps):
    return {(f"{step}-{worker}", "4") for step in range(1, steps + 1) for worker in range(4)}


@pytest.mark.parametrize("command", ["simulate", pytest.param("run", marks=pytest.mark.cluster)])
def test_an_extension_leaves_the_files_of_earlier_steps(experiment, tmp_path, command):
    (folder := tmp_path / "saved").mkdir()
    experiment.spec.with_name("saving.py").write_text(SAVING.format(folder=folder))
    sets = [f"--set={each}" for each in (*SETS, f"outputs=['{folder}']", "exchange.late=wait")]
    for steps in (2, 4):
        experiment.turncoat(command, experiment.spec, "--out", experiment.out, *sets, f"--set=steps={steps}")
        assert {(file.name, file.read_text()) for file in folder.iterdir()} == saved(steps)
    experiment.turncoat("verify", experiment.out)


@pytest.mark.cluster
def test_a_jobs_outputs_have_no_file_of_the_probe(tmp_path):
    with lasting_cluster(tmp_path, "--machines", "1") as lab:
        lab.spec.with_name("saving.py").write_text(SAVING.format(folder="saved"))
        [job] = lab.admin.submit(lab.spec, (*SETS, "steps=2", "outputs=['saved']", "exchange.late=wait"))
        assert lab.admin.wait(job).state == "finished"
        files = (lab.admin.fetch(job, tmp_path / "out") / "outputs").glob("**/saved/*")
    assert {(file.name, file.read_text()) for file in files} == saved(2)
