"""cases.py DEVICE SECONDS CASE[:simulate,run,job,kill,cpu]...: runs cases side by side, and checks each.

Each worker holds one example, so training can be repeated here in float64. With dropout only the score can.
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

HERE = Path(__file__).resolve().parent
SPEC = """workers = 4
steps = 6
evaluate_every = 1000
data = { name = "arrays", path = "data.npz", batch = 32, split = "groups", normalize = false }
optimizer = { rate = 0.05, worker_momentum = 0 }
defense.name = "mean"
audit = { peers = 1, spot = 1, key = "k" }
exchange = { late = "wait", encoding = "float32" }
"""
FILES = {
    "decay.py": "import torch\ndef loss(logits, labels, model):\n"
    "    return torch.nn.functional.cross_entropy(logits, labels) + 0.01 * model.c.weight.square().sum()\n",
    "size.py": "def metric(outputs, labels, model):\n"
    "    return sum(float(p.double().square().sum()) for p in model.parameters())\n",
    "sign.py": "import numpy as np\ndef send(gradient, slots):\n"
    "    slots[0] += gradient\n    sent = 0.01 * np.sign(slots[0])\n    slots[0] -= sent\n    return sent\n",
}
MANY = ["data.path=many.npz", "data.split=iid", "workers=8", "optimizer.worker_momentum=0.9"]
LIARS = [*MANY, "exchange.encoding=int8", 'attack=[{name="label_flip", share=0.25, via="input"}]']
HALF = "compute.dtype=bfloat16"


def own(kind, *more):
    return ["model.file=zoo.py", f"model.kind={kind}", *more]


PLAIN = "mlp norm lstm gru tf32 tf32-new attention adaptive lgamma moved compiled"
CASES = {kind: own(kind) for kind in PLAIN.split()} | {
    "lstm-dropout": own("lstm", "model.dropout=0.3"),
    "attention-half": own("attention", "model.dropout=0.1", HALF, *LIARS),
    "lstm-half": own("lstm", HALF),
    "checkpoint": own("checkpoint", "model.dropout=0.3"),
    "loss": own("mlp", "loss.file=decay.py", 'metric=[{file="size.py"}]'),
    "norm-liars": own("norm", *LIARS),
    "norm-local": own("norm", *LIARS, "worker.local_steps=3", "worker.file=sign.py", "worker.slots=1"),
    "norm-root": own("norm", *LIARS, "defense.name=fltrust"),
    "metric": ["model.hidden=[64]", 'metric=[{file="size.py"}]', *MANY],
    "resnet": ["model.name=resnet", "model.depth=8", *LIARS],
    "resnet-half": ["model.name=resnet", "model.depth=8", HALF, *MANY],
    "resnet-local": ["model.name=resnet", "model.depth=8", "worker.local_steps=3", *MANY],
    "container": ["model.hidden=[256,256]", *MANY],  # with the variable that NVIDIA's images set
}


def check(folder):
    import torch
    import zoo

    import turncoat

    torch.set_num_threads(1)
    run = turncoat.Run(folder)
    spec, last = run.spec, run.state_dict()
    print("size", sum(float(each.double().square().sum()) for each in last.values()), end="; ")
    if "size" in run.metrics:
        print("metric", run.metrics["size"].iloc[-1], end="; ")
    if not spec.model.file:
        return
    settings = {
        key: value for key, value in spec.model.settings.items() if value not in ("compiled", "moved")
    }
    model = zoo.build(None, 4, **settings).double()

    def loss(x, y):
        extra = 0.01 * model.c.weight.square().sum() if spec.loss.file else 0
        return torch.nn.functional.cross_entropy(model(x.double()), y) + extra

    model.load_state_dict(last)
    model.eval()
    print(f"own test loss {loss(*run.test_set()).item():.7f}", end="; ")
    if spec.workers != 4 or settings.get("dropout") or spec.steps > 6:
        return
    data, first = np.load("data.npz"), run.state_dict(0)
    state = {name: each.double() for name, each in first.items()}
    model.train()
    for _ in range(spec.steps):
        ends = []
        for x, y in zip(data["train_x"], data["train_y"], strict=True):
            model.load_state_dict(state)
            model.zero_grad()
            loss(torch.tensor(x).expand(32, -1, -1, -1), torch.tensor(y).expand(32)).backward()
            for each in model.parameters():
                each.data -= 0.05 * each.grad
            ends.append({name: each.double().clone() for name, each in model.state_dict().items()})
        state = {name: sum(end[name] for end in ends) / 4 for name in state}
    for what, named in ("weights", model.named_parameters()), ("buffers", model.named_buffers()):
        if names := [name for name, _ in named if name in state]:
            off, moved = (
                sum((state[n] - to[n]).square().sum() for n in names).sqrt() for to in (last, first)
            )
            print(f"{what} off by {off / moved:.1e} of their change", end="; ")


def call(*words, env=None, meanwhile=None):
    with tempfile.TemporaryFile("w+") as log:
        child = subprocess.Popen(words, stdout=log, stderr=log, env=os.environ | (env or {}))
        while child.poll() is None and time.monotonic() < END:
            time.sleep(0.1)
            if meanwhile:
                with contextlib.suppress(psutil.Error, OSError):
                    meanwhile(child)
        child.kill()
        log.seek(0)
        return child.wait(), log.read()


def is_device(process):
    with contextlib.suppress(psutil.Error):
        return "device.supervisor" in " ".join(process.cmdline())


def striker(out, struck):
    def strike(child):
        step = len(Path(out, "steps.jsonl").read_text().splitlines())
        if len(struck) < 2 and step >= (struck[-1][0] if struck else 0) + 8:
            below = psutil.Process(child.pid).children(recursive=True)
            found = [each for each in below if is_device(each)]
            devices = [each for each in found if each.parent() in found]
            struck.append((step, len(devices)))
            for each in devices:
                each.kill() if len(struck) == 1 else each.suspend()

    return strike


def one(name, way):
    out, began, struck = f"../{name}.{way}", time.monotonic(), []
    keys = [*CASES[name], f"compute.device={'cpu' if way == 'cpu' else DEVICE}"]
    sets = [word for key in keys + ["steps=60"] * (way in ("kill", "long")) for word in ("--set", key)]
    env = {"TORCH_ALLOW_TF32_CUBLAS_OVERRIDE": "1"} if name == "container" else {}
    if way == "job":
        cluster = "--cluster", os.environ["CLUSTER"]
        code, said = call("turncoat", "submit", "spec.toml", *sets, *cluster)
        if not code:
            fetch = "import sys, turncoat; _, c, j, o = sys.argv; "
            fetch += "c = turncoat.Client(c); print(c.wait(j)); c.fetch(j, o)"
            code, said = call("python", "-c", fetch, cluster[1], said.split()[-1], out)
    else:
        command = "run" if way in ("run", "kill") else "simulate"
        strike = striker(out, struck) if way == "kill" else None
        code, said = call("turncoat", command, "spec.toml", "--out", out, *sets, env=env, meanwhile=strike)
    head = f"{name}.{way}:"
    Path(f"{out}.log").write_text(said)
    if code:
        return print(head, f"EXIT {code} after {time.monotonic() - began:.0f} s:", said[-600:], flush=True)
    summary = json.loads(Path(out, "summary.json").read_text())
    shown = [
        str(value)[:11]
        for key, value in summary.items()
        if key in ("state", "loss", "test_loss") or "hash" in key
    ]
    convicted = [each["worker"] for each in summary["convicted"]]
    print(
        head,
        f"{time.monotonic() - began:.0f} s",
        *shown,
        convicted,
        struck or "",
        summary.get("reason", ""),
        flush=True,
    )
    if way in ("simulate", "cpu"):
        print(head, call("python", str(HERE / "cases.py"), "check", out, env=env)[1][-500:], flush=True)
    if way not in ("cpu", "long"):
        code, said = call("turncoat", "verify", out)
        print(head, "verify", code, said[-400:] if code else "", flush=True)


if sys.argv[1] == "check":
    check(sys.argv[2])
else:
    DEVICE, END = sys.argv[1], time.monotonic() + float(sys.argv[2])
    (folder := Path(tempfile.mkdtemp(prefix="cases-"), "spec")).mkdir()
    os.chdir(folder)
    shutil.copy(HERE / "zoo.py", ".")
    for file, text in (FILES | {"spec.toml": SPEC}).items():
        Path(file).write_text(text)
    y = np.arange(1000) % 4
    x = (np.random.default_rng(0).normal(size=(1000, 1, 16, 16)) + 0.3 * y[:, None, None, None]).astype("f4")
    np.savez("data.npz", train_x=x[:4], train_y=y[:4], train_group=y[:4], test_x=x[400:], test_y=y[400:])
    np.savez("many.npz", train_x=x[:400], train_y=y[:400], test_x=x[400:], test_y=y[400:])
    asked = [
        (n, w) for n, _, ws in (a.partition(":") for a in sys.argv[3:]) for w in (ws or "simulate").split(",")
    ]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        list(pool.map(lambda pair: one(*pair), asked))
