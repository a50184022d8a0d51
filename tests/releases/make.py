"""Stores tiny runs, queues, a sweep and a search with a release's own code, for every later version to open.

    python -m tests.releases.make tests/releases/VERSION.tar.xz

`said.json` in the archive has what the release itself said of them. The keys in it guard nothing.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import chdir, contextmanager
from pathlib import Path

import msgspec
import numpy as np
import tomli_w

from tests.releases import many_workers
from turncoat import Client, Experiment, Run, Runs
from turncoat.launch import local
from turncoat.ledger import cluster
from turncoat.ledger.trust.keys import write_secret
from turncoat.ledger.trust.signing import signing_secret
from turncoat.protocol.manifest import read_manifest
from turncoat.queue.scheduling.scheduler import PREPARED_AHEAD
from turncoat.server import up_down

# etcd's log names its ports for good, so they lie apart from those that other tests draw.
PORTS = {"finished": 9000, "stopped": 9200, "queue": 9400, "paused": 9600}
PORTS_EACH = 200
JOINED_PORT = 8600
PLUGIN = Path(__file__).parents[2] / "examples" / "winsorized_mean.py"
CRAFTING_PLUGIN = PLUGIN.with_name("sparse_attack.py")
WORKER_PLUGIN = PLUGIN.with_name("top_k.py")
LATE_LIAR = """
from turncoat.kernels.codec import encode_input
from turncoat.lab.attacks import Attack

class LateLiar(Attack):
    def write_input(self, job, turn):
        if turn.step < 30:
            return super().write_input(job, turn)
        gradient, loss = job.task.gradient(job.model, job.step, job.worker)
        encode_input(job.task.layout, -0.1 * gradient, job.out, turn.seed)
        return loss

attack = LateLiar
"""
HEAVY_BALL = """
def update(model, gradient, slots, rate, momentum=0.9):
    slots[0][:] = momentum * slots[0] + gradient
    return model - rate * slots[0]
"""
SHRINKING = """
import numpy as np
from shrinking_parts import factor

def defend(rows, step):
    return factor(step) * np.median(rows, axis=0)
"""
SHRINKING_PARTS = """
from pathlib import Path

def factor(step):
    return float(Path("factors", str(step % 2)).read_text())
"""
NORMED = """
from torch import nn

def build(shape, classes):
    return nn.Sequential(nn.Linear(shape[0], 8), nn.BatchNorm1d(8), nn.ReLU(), nn.Linear(8, classes))
"""
TALLYING = """
import os
from collections import Counter

import numpy as np

NEWEST = max(os.scandir("dated"), key=lambda entry: entry.stat().st_mtime).path
FACTOR = float(open(NEWEST).read()) * float(open("linked").read()) * float(os.environ.get("TALLY_SCALE", 1))

def defend(rows, step, state):
    state.setdefault("seen", Counter())[step % 2, "steps"] += 1
    state["last"] = (np.float32(step), {step})
    return FACTOR / state["seen"].most_common(1)[0][1] * np.median(rows, axis=0)
"""
TRUSTING = """
import numpy as np

def defend(inputs, workers, examples, state, report, fade=0.5):
    for worker, distance in zip(workers, inputs.distances(inputs.mean())):
        state[worker] = fade * state.get(worker, 0.0) + distance
    scores = np.array([state[worker] for worker in workers])
    flagged = scores > np.median(scores)
    report(scores=scores, flagged=flagged)
    return inputs.select(~flagged).mean(examples[~flagged])
"""
FADING = """
import os
from pathlib import Path

import trusting

def defend(inputs, workers, examples, state, report, step):
    Path("logs", "last").write_text(str(step))
    return trusting.defend(inputs, workers, examples, state, report, float(os.environ["TRUST_FADE"]))
"""
VARIABLES = {"TRUST_FADE": "0.75"}  # set only while the archive is made, so the runs must supply them
WITH_VARIABLES = {"env": [*VARIABLES], "outputs": ["logs"]}
FILES = {
    "trusting.py": TRUSTING,
    "fading.py": FADING,
    "late_liar.py": LATE_LIAR,
    "heavy_ball.py": HEAVY_BALL,
    "shrinking.py": SHRINKING,
    "shrinking_parts.py": SHRINKING_PARTS,
    "factors/0": "0.5",
    "factors/1": "0.75",
    "normed.py": NORMED,
    "tallying.py": TALLYING,
    "dated/new": "0.5",
    "dated/old": "0.25",
}
OWN_STEP = {"file": WORKER_PLUGIN.name, "slots": 1, "share": 0.25}
FEDAVG = {"local_steps": 2, "participation": 0.5}
EPOCHS = {"local_epochs": 2, "local_rate": 0.05, "participation": 0.5, "proximal": 0.1}
SPEC = {
    "workers": 16,
    "steps": 12,
    "model": {"hidden": [8]},
    "data": {"name": "arrays", "path": "blobs.npz", "split": "dirichlet"},
    "audit": {"peers": 3, "spot": 2},
    "storage": {"snapshot_every": 4, "inputs_every": 10, "aggregates_mb": 0},
    "attack": [
        {"name": "alie", "z": 1.5, "count": 2, "from_step": 3},
        {"name": "cover_up", "same_as": 0},
        {"name": "bad_owner", "count": 1, "from_step": 6},
        {"name": "false_accuser", "count": 1},
    ],
}
RESUMABLE = SPEC | {
    "workers": 6,
    "steps": 60,
    "exchange": {"late": "wait"},
    "storage": {"snapshot_every": 4, "inputs_every": 10},
    "attack": [{"name": "ipm", "count": 1, "from_step": 2}],
}
FIRST_JOB = RESUMABLE | {"steps": 12, "defense": {"file": PLUGIN.name}}
KEYED = RESUMABLE | {"audit": {"peers": 3, "spot": 2, "key": "stored"}}
LAST_JOB = KEYED | {"steps": 6}
STOPPED = KEYED | {"workers": 8, "attack": [*RESUMABLE["attack"], {"file": "late_liar.py", "count": 1}]}
STOP_AT = 12
NAPS = [
    {
        "action": "pause",
        "target": "worker",
        "step": STOP_AT + 1,
        "every": 1,
        "to_step": STOP_AT + 2,
        "seconds": 2,
    }
]
CASES = [  # a defense, an attack, and what else differs
    ("mean", "sign_flip", {"optimizer": {"name": "adamw", "schedule": "cosine"}}),
    ("norm_clip", "center", {"optimizer": {"momentum": 0.9, "worker_momentum": 0}}),
    ("median", "fang_trim", {}),
    ("trimmed_mean", "min_max", {"defense.before": ["arc", "nnm"]}),
    ("mean_around_median", "delayed", {"defense.before": ["bucketing"], "attack.0.delay": 2}),
    ("geometric_median", "min_sum", {}),
    ("geometric_median", "gaussian", {"defense.scope": "whole"}),
    ("centered_clip", "alie", {"defense.scope": "whole", "attack.0.z": "tuned"}),
    ("centered_clip", "backdoor", {"exchange.encoding": "float32"}),
    ("krum", "fang_krum", {}),
    ("multi_krum", "mimic", {}),
    ("bulyan", "random_direction", {}),
    ({"file": PLUGIN.name}, "label_flip", {"attack.0.via": "data"}),
    ("centered_clip", "ipm", {"model.dropout": 0.25}),
    ("centered_clip", {"file": CRAFTING_PLUGIN.name}, {}),  # these two from 0.3.3 on
    ("median", {"file": "late_liar.py"}, {}),
    ("centered_clip", "backdoor", {"attack.0.portion": 0.1}),  # from 0.4.0 on
    ("mean", "backdoor", {"attack.0.portion": 0.1, "attack.0.via": "data"}),
    ("krum", "alie", {"attack.0.z": "tuned"}),
    ("multi_krum", "ipm", {"attack.0.factor": "tuned"}),
    ("dnc", "ipm", {"attack.0.factor": 1e6}),
    ("fltrust", "sign_flip", {}),
    ("foolsgold", "label_flip", {}),
    ("signguard", "alie", {}),
    ("caf", "ipm", {}),
    ("mean", "ipm", {"optimizer": {"file": "heavy_ball.py", "slots": 1, "momentum": 0}}),
    ("centered_clip", "alie", {"workers": 128, "exchange.encoding": "int8"}),  # from 0.6.0 on; sums of groups
    ({"file": "shrinking.py"}, "ipm", {"files": ["factors"]}),
    ("centered_clip", "sign_flip", {"model": {"file": "normed.py"}}),
    ("mean", "backdoor", {"worker": FEDAVG, "metric": [{"name": "accuracy_by_class"}]}),
    ("centered_clip", "alie", {"worker": OWN_STEP | {"clip": 1, "noise": 0.01}}),
    ({"file": "tallying.py"}, "ipm", {}),  # from 0.7.0 on; dates, a link, a variable and a state with types
    ({"file": "trusting.py"}, "sign_flip", {}),  # from 0.8.0 on; on `inputs`, with a state and suspects
    ({"file": "fading.py"}, "alie", WITH_VARIABLES | {"secrets": ["TRUST_TOKEN"]}),
    ("mean", "dba", {"defense.weights": "examples", "worker": EPOCHS, "attack.0.always_drawn": True}),
    ("rlr", "neurotoxin", {"worker": EPOCHS | {"local_optimizer": "adamw"}, "defense.f": "attackers"}),
    ("flame", "backdoor", {"worker": FEDAVG}),
    ("fldetector", "ipm", {"defense.window": 2, "defense.from_step": 4}),
    ("norm_clip", "min_max", {"defense.before": ["nnm"]}),
]
BRANCHES = [0, CASES.index(("foolsgold", "label_flip", {}))]  # with a schedule, and with a memory
BRANCH_AT = 4
MORE_STEPS = 2
ODD_JOB = KEYED | {"steps": 6, "workers": 8}
ODD_JOBS = [
    ODD_JOB | {"attack": [{"name": "backdoor", "count": 2, "portion": 0.1}]},
    ODD_JOB | {"defense": {"name": "krum"}, "attack": [{"name": "alie", "count": 2, "z": "tuned"}]},
    ODD_JOB | {"defense": {"name": "dnc"}, "attack": [{"name": "ipm", "count": 2, "factor": 1e6}]},
]
DOZES = {"action": "pause", "target": "worker", "step": 1, "every": 1, "seconds": 0.5}
LONG_JOB = ODD_JOBS[0] | {"steps": 220, "fault": [DOZES | {"to_step": 100}]}
RIVAL_JOB = ODD_JOBS[0] | {"steps": 30, "fault": [DOZES]}
FEDERATED_JOB = KEYED | {
    **WITH_VARIABLES,
    "workers": 8,
    "steps": 30,
    "defense": {"file": "fading.py"},
    "worker": OWN_STEP | FEDAVG,
    "storage": KEYED["storage"] | {"ended_mb": 0},
}
ALL_NAP = {"action": "pause", "target": "worker", "count": 8, "step": STOP_AT + 2, "seconds": 10}
SMALL = {key: SPEC[key] for key in ("model", "data")} | {
    "workers": 8,
    "steps": 4,
    "audit": {"peers": 3, "spot": 2, "expel": False, "key": "stored"},
    "attack": [{"name": "ipm", "count": 2, "factor": 10}],
}
GRIDS = {
    "sweep": SMALL | {"sweep": {"seed": [1, 2], "defense": ["mean", "krum"]}},
    "search": SMALL | {"search": {"worst": {"attack.0.factor": [1, 20]}, "runs": 3}},
}


def write_inputs():
    random = np.random.default_rng(0)
    y = random.integers(4, size=300)
    np.savez(
        "blobs.npz", x=(random.normal(size=(4, 32))[y] + random.normal(size=(300, 32))).astype("f4"), y=y
    )
    for example in (PLUGIN, CRAFTING_PLUGIN, WORKER_PLUGIN):
        shutil.copy(example, ".")
    for name, text in FILES.items():
        Path(name).parent.mkdir(exist_ok=True)
        Path(name).write_text(text)
    os.utime("dated/old", (10**9, 10**9))
    Path("linked").symlink_to("factors/1")
    Path("stopped.toml").write_text(tomli_w.dumps(STOPPED | {"fault": NAPS}))


def experiment_of(index, base=Path()):
    defense, attack, more = CASES[index]
    tables = {
        "steps": 6,
        "defense": {"name": defense} if isinstance(defense, str) else defense,
        "attack": [({"name": attack} if isinstance(attack, str) else attack) | {"count": 3}],
        "audit.expel": False,
    }
    return Experiment(base, **SPEC).set(tables | more)


def uses_autograd(spec):
    """Its bits then depend on the processor."""
    return bool(spec.model.file or spec.model.settings.get("dropout"))


def extend(index, folder, base=Path()):
    """Returns the model that a stored simulation reaches in some more steps."""
    longer = experiment_of(index, base).set(steps=6 + MORE_STEPS)
    return longer.simulate(folder, cores=2).summary.model_hash


def store_simulations():
    """Returns the model that each would go on to, where it can be extended and repeats on any processor."""
    extended = {}
    for index, (_, _, more) in enumerate(CASES):
        run = experiment_of(index).simulate(f"simulated/{index}", cores=2)
        if not (uses_autograd(run.spec) or run.spec.env) and "schedule" not in more.get("optimizer", {}):
            extended[index] = extend(index, shutil.copytree(f"simulated/{index}", f"unstopped/{index}"))
    for index in BRANCHES:
        experiment_of(index).simulate(f"branches/{index}", cores=2, start=(f"simulated/{index}", BRANCH_AT))
    return extended


def store_grids():
    for command, tables in GRIDS.items():
        Path(f"{command}.toml").write_text(tomli_w.dumps(tables))
        flags = [f"{command}.toml", "--out", command, *["--export"] * (command == "sweep")]
        subprocess.run([sys.executable, "-m", "turncoat", command, *flags], check=True)


def use_ports(name):
    cluster.LOCAL_PORTS = range(PORTS[name], PORTS[name] + PORTS_EACH, cluster.LOCAL_PORTS.step)


def store_runs():
    use_ports("finished")
    Experiment(**SPEC).run("finished", machines=3)
    use_ports("stopped")
    spec = Experiment.load("stopped.toml").spec
    local.run(spec, Path.cwd(), Path("stopped"), 3, watch=lambda _, progress: progress.step >= STOP_AT)
    secret = signing_secret(Path("stopped"), read_manifest(Path("stopped", "bundle"))[0])
    write_secret(Path("stopped", "keys", "secret"), secret)  # from where a resume takes it


def await_step(client, job, step):
    while client.job(job).step < step:
        time.sleep(0.05)


def store_queue():
    """A finished job, a cancelled one, one under way, and more that wait than get a bundle ahead.

    Returns what a client saw.
    """
    use_ports("queue")
    folder = Path("queue")
    cluster.write_local_cluster(folder, 3, cores=0.1)  # room for one job at a time
    address = up_down.up(folder)
    try:
        token = Client(folder).add_token("ann")
        ann = Client(address, token)
        [finished] = ann.submit(FIRST_JOB, key="first")
        ann.wait(finished)
        [cancelled] = ann.submit("stopped.toml")
        await_step(ann, cancelled, STOP_AT)
        ann.cancel(cancelled)
        ann.wait(cancelled)
        for job in (finished, cancelled):
            ann.fetch(job, f"fetched/{job}")
        [under_way], _ = ann.submit("stopped.toml"), ann.submit("stopped.toml")
        ann.submit_all([Experiment(**LAST_JOB).spec] * (PREPARED_AHEAD + 1))
        await_step(ann, under_way, STOP_AT)
        steps = next(ann.follow(under_way)).steps
        return msgspec.to_builtins({"token": token, "jobs": ann.queue(), "steps": steps})
    finally:
        up_down.down(folder)


def store_paused_queue():
    """A job that is paused for another, and odd ones that wait, with a bundle and without.

    Returns the model that each would reach.
    """
    use_ports("paused")
    folder = Path("paused")
    cluster.write_local_cluster(folder, 3, cores=0.1)
    address = up_down.up(folder)
    try:
        ann, bob = (Client(address, Client(folder).add_token(name)) for name in ("ann", "bob"))
        [paused] = ann.submit(LONG_JOB)
        ahead = ann.submit_all([Experiment(**job).spec for job in ODD_JOBS])
        ann.submit_all([Experiment(**LAST_JOB).spec] * PREPARED_AHEAD)
        behind = ann.submit_all([Experiment(**job).spec for job in ODD_JOBS])
        await_step(ann, paused, 8)
        [rival] = bob.submit(RIVAL_JOB)
        await_step(bob, rival, 5)
        assert ann.job(paused).state == "paused"
    finally:
        up_down.down(folder)
    specs = zip([paused, rival, *ahead, *behind], [LONG_JOB, RIVAL_JOB, *ODD_JOBS, *ODD_JOBS], strict=True)
    return {
        job: Experiment(**spec).simulate(f"unstopped/job-{job}", cores=2).summary.model_hash
        for job, spec in specs
    }


@contextmanager
def joined(folder, port):
    flags = ["--cluster", folder, "--folder", folder / f"joined-{port}", "--join", f"127.0.0.1:{port}"]
    with subprocess.Popen([sys.executable, "-m", "turncoat", "node", *flags, "--cores", "1"]) as node:
        try:
            yield
        finally:
            node.terminate()


def await_machines(client, count):
    while sum(machine.up for machine in client.machines()) < count:
        time.sleep(0.05)


def store_joined_queue():
    """A cluster that one machine has left and one has joined, with a thinned job and one under way on that.

    Returns the joined machine's port, and the model that both jobs reach.
    """
    folder = Path("joined")
    cluster.write_local_cluster(folder, 4)
    up_down.up(folder)
    try:
        with joined(folder, JOINED_PORT):
            admin = Client(folder)
            await_machines(admin, 5)
            admin.remove_machine(3)
            admin.wait(*admin.submit(FEDERATED_JOB, machines=4))
            [under_way] = admin.submit(FEDERATED_JOB | {"fault": [ALL_NAP]}, machines=4)
            await_step(admin, under_way, STOP_AT)
    finally:
        up_down.down(folder)
    model = Experiment(**FEDERATED_JOB).simulate("unstopped/federated", cores=2).summary.model_hash
    return {"port": JOINED_PORT, "model": model}


def main():
    archive = Path(sys.argv[1]).absolute()
    os.environ.update(VARIABLES)
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        write_inputs()
        store_grids()
        Path("many").mkdir()
        with chdir("many"):
            many_workers.write()
        said = {
            "joined": store_joined_queue(),
            "paused": store_paused_queue(),
            "extended": store_simulations(),
        }
        store_runs()
        said["queue"] = store_queue()
        said["last_model"] = (
            Experiment.load("stopped.toml").simulate("unstopped/whole", cores=2).summary.model_hash
        )
        said["last_job"] = Experiment(**LAST_JOB).simulate("unstopped/last", cores=2).summary.model_hash
        shutil.rmtree("unstopped")
        runs = [*Runs("simulated", "branches", "fetched"), Run("finished"), Run("stopped")]
        assert all(run.verify(range(1, run.summary.steps + 1)) for run in runs)
        said["summaries"] = {
            str(run.folder.relative_to(scratch)): msgspec.to_builtins(run.summary) for run in runs
        }
        Path("said.json").write_text(json.dumps(said))
        for log in Path().glob("*/machines/*/etcd/member/wal/*"):  # or every test would write out its zeros
            subprocess.run(["fallocate", "--dig-holes", log], check=True)
        pack = ["tar", "--sparse", "--hole-detection=raw", "--owner=0", "--group=0", "--sort=name"]
        logs = ["--exclude=*.log", "--exclude=__pycache__"]  # which name the paths of this computer
        subprocess.run([*pack, *logs, "-I", "xz -9e", "-cf", archive, "."], check=True)


if __name__ == "__main__":
    main()
