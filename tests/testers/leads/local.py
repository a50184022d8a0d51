#!/usr/bin/env python
"""local.py CASE: tries one lead with local commands, and prints what it finds."""

import json
import os
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil
from lab import SMALL, show, tc, until, write, write_spec

LIAR = 'attack = [{ name = "sign_flip", count = 1 }]\n'


def go(command, out, *sets, **options):
    flags = [word for each in sets for word in ("--set", each)]
    began = time.monotonic()
    ran = tc(command, "spec.toml", "--out", out, *flags, check=False, quiet=True, **options)
    file = Path(out, "summary.json")
    ran.summary = json.loads(file.read_text()) if file.exists() else {}
    ran.seconds = round(time.monotonic() - began)
    return ran


def verify(out):
    ran = tc("verify", out, check=False, quiet=True)
    return ran.returncode and ran.said[-300:]


def convictions(ran):
    return [len(ran.summary.get(key) or []) for key in ("convicted", "void_convictions")]


def words():
    """A defense raises with words that were once looked for. The run must keep its conviction."""
    write_spec(f'steps = 12\ndefense.file = "d.py"\n{LIAR}')
    bad = []
    texts = (
        "plain",
        "[Errno 28] No space left on device",
        "out of memory, does not fit, hung for more than 8 times in a row",
        "the pattern does not repeat itself",
    )
    for k, text in enumerate(texts):
        write(
            "d.py",
            f"def defend(rows, step):\n    if step == 9:\n        raise ValueError({text!r})\n"
            f"    return rows.mean(0)\n",
        )
        for command in "simulate", "run":
            ran = go(command, f"{command}{k}", "audit.spot=8")
            print(
                command,
                text,
                ran.seconds,
                ran.returncode,
                ran.summary.get("state"),
                convictions(ran),
                flush=True,
            )
            bad += [text] * (ran.summary.get("state") != "failed" or convictions(ran) != [1, 0])
    return bad


def wavers():
    """Each kind of plug-in becomes nondeterministic after a conviction. That must then be void."""
    write_spec(f"steps = 12\n{LIAR}")
    odd = (
        "import os\nimport numpy as np\ndef odd(step):\n"
        "    return np.float32(1 + (step >= 6) * int.from_bytes(os.urandom(2)) / 1e5)\n"
    )
    craft = "from turncoat.lab.attacks import CraftedAttack\nclass attack(CraftedAttack):\n"
    second = ["attack.1.file=p.py", "attack.1.count=1", "audit.expel=false"]
    kinds = {
        "defend": ("def defend(rows, step):\n    return rows.mean(0) * odd(step)\n", ["defense.file=p.py"]),
        "state": (
            "def defend(rows, step, state):\n    state['a'] = odd(step)\n    return rows.mean(0)\n",
            ["defense.file=p.py"],
        ),
        "sliced": (
            "PER_COORDINATE = True\ndef defend(rows, step):\n    return rows.mean(0) * odd(step)\n",
            ["defense.file=p.py"],
        ),
        "update": (
            "def update(model, gradient, slots, rate, step):\n"
            "    return model - rate * gradient * odd(step)\n",
            ["optimizer.file=p.py"],
        ),
        "send": ("def send(gradient, slots, step):\n    return gradient * odd(step)\n", ["worker.file=p.py"]),
        "craft": (craft + "    def craft(self, view):\n        return view.mean * odd(view.step)\n", second),
        "learn": (
            craft
            + "    def craft(self, view):\n        return view.mean\n    def learn(self, view, state):\n"
            "        state['a'] = odd(view.step)\n",
            second,
        ),
    }
    bad = []
    for kind, (text, sets) in kinds.items():
        write("p.py", odd + text)
        for command in "simulate", "run":
            ran = go(command, f"{command}-{kind}", "audit.spot=8", *sets)
            print(
                kind,
                command,
                ran.seconds,
                ran.summary.get("state"),
                convictions(ran),
                (ran.summary.get("reason") or ran.said)[-160:],
                flush=True,
            )
            bad += [kind] * (convictions(ran)[0] > 0 or not convictions(ran)[1])
    return bad


def one_parameter():
    """Five workers and one parameter, with inputs that cancel."""
    x = np.random.default_rng(0).normal(size=(500, 1)).astype("f4")
    np.savez("data.npz", x=x, y=2 * x[:, 0])
    write("m.py", "import torch\ndef build(shape, classes):\n    return torch.nn.Linear(1, 1, bias=False)\n")
    write(
        "spec.toml",
        'workers = 5\nsteps = 100\nmodel.file = "m.py"\naudit = { key = "k", expel = false }\n'
        'exchange = { late = "wait", encoding = "int8" }\n'
        'data = { name = "arrays", path = "data.npz", task = "regression" }\n'
        'attack = [{ name = "ipm", count = 1, factor = 4 }]\n',
    )
    bad = []
    for defense in "mean", "centered_clip":
        runs = [go(command, command + defense, f"defense.name={defense}") for command in ("simulate", "run")]
        print(
            defense,
            [
                (r.seconds, r.summary.get("longest_step_s"), r.summary.get("model_hash", r.said)[-200:])
                for r in runs
            ],
            flush=True,
        )
        bad += [defense] * (
            runs[1].summary["longest_step_s"] > 10 or len({r.summary["model_hash"] for r in runs}) > 1
        )
    return bad


def save(name, text, way):
    write(name, text) if way == "write" else write(name + "~", text).replace(name)


def editor():
    """Files are saved while the run starts. It must be refused, or follow the old or the new text."""
    model = (
        "import time, torch\nK = %s\nclass M(torch.nn.Linear):\n    def forward(self, x):\n"
        "        return super().forward(x) * self.k\n"
        "def build(shape, classes):\n    time.sleep(0.3)\n    k = K * float(open('k.txt').read())\n"
        "    m = M(shape[0], classes)\n    m.k = k\n"
        "    m.weight.data *= k\n    return m\n"
    )
    write_spec('steps = 3\nmodel.file = "m.py"\n', SMALL.replace("model.hidden = [8]\n", ""))
    texts = {"k.txt": ("1", "2"), "m.py": (model % 1, model % 2)}
    known, bad = {}, []
    for k in "12":
        write("m.py", model % 1), write("k.txt", k)
        known[(ran := go("simulate", f"/{Path.cwd()}/runs/plain{k}")).summary["model_hash"]] = k
    print("a start takes", ran.seconds)
    for name, (_, new) in texts.items():
        for way in "rename", "write":
            for share in 0.2, 0.3, 0.4, 0.5, 0.6:
                write("m.py", model % 1), write("k.txt", "1")

                (timer := threading.Timer(share * ran.seconds, save, (name, new, way))).start()
                this = go("simulate", out := f"runs/{name}-{way}-{share}")
                timer.join()
                result = (
                    this.said[-200:] if this.returncode else known.get(this.summary["model_hash"], "NEITHER")
                )
                print(name, way, share, this.returncode, result, flush=True)
                bad += [out] * (result == "NEITHER" or "PermissionError" in this.said)
    return bad


def kept():
    """Permanent checkpoints against `kept_mb`, also after an extension."""
    write_spec("steps = 1000\nstorage = { kept_mb = 1, aggregates_mb = 0 }\nevaluate_every = 1000\n")
    bad = []
    for steps in 1000, 4100:
        ran = go("simulate", "out", f"steps={steps}", "model.hidden=[256,256]", "workers=4", timeout=400)
        files = [
            f
            for f in Path("out/machines").glob("*/store/*/steps/*/*")
            if f.name.split(".")[1] in ("snapshot", "input")
        ]
        size = sum(f.stat().st_size for f in files) / 1e6
        print(steps, ran.returncode, ran.seconds, size, "MB", sorted(f.name[:14] for f in files), flush=True)
        bad += [steps] * (size > 1)
    return bad


def is_device(process):
    with suppress(psutil.Error):
        return "device.supervisor" in " ".join(process.cmdline())


def resumed_writes():
    """An optimizer logs by an absolute path. No replay may write earlier steps again."""
    log = Path("logs/steps.txt").resolve()
    log.parent.mkdir()
    write(
        "o.py",
        f"def update(model, gradient, slots, rate, step):\n"
        f"    print(step, file=open({str(log)!r}, 'a'))\n    return model - rate * gradient\n",
    )
    write_spec('steps = 5\noptimizer.file = "o.py"\n')
    bad = []
    for command in "simulate", "run":
        log.write_text("")
        assert not go(command, command).returncode
        before = log.read_text()
        assert not go(command, command, "steps=8").returncode
        added = log.read_text().removeprefix(before).split()
        assert not verify(command)
        print(command, before.split(), added)
        bad += [command] * (min(map(int, added)) < 6 or log.read_text().split() != before.split() + added)
    return bad


def devices():
    """Every device process is killed as soon as it shows. The command must end."""
    write_spec('steps = 100000\ncompute.device = "cpu-process"\n')
    os.environ["TURNCOAT_HANG_LIMIT_S"] = "20"
    with Path("log").open("w") as log:
        child = subprocess.Popen(["turncoat", "run", "spec.toml", "--out", "out"], stdout=log, stderr=log)
    try:
        until(lambda: Path("out/steps.jsonl").exists() and Path("out/steps.jsonl").stat().st_size, 120)
        began, kills, looked_at, supervisors = time.monotonic(), 0, 0.0, []
        while child.poll() is None and time.monotonic() - began < 200:
            time.sleep(0.001)
            with suppress(psutil.Error, OSError):
                if time.monotonic() - looked_at > 0.5:
                    below, looked_at = psutil.Process(child.pid).children(recursive=True), time.monotonic()
                    found = [each for each in below if is_device(each)]
                    supervisors = [
                        each.pid for each in found if each.is_running() and each.parent() not in found
                    ]
                for pid in supervisors:
                    for device in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
                        os.kill(int(device), 9)
                        kills += 1
        print(
            kills,
            "kills; exit",
            child.poll(),
            "after",
            round(time.monotonic() - began),
            Path("log").read_text()[-900:],
        )
        assert kills
        return ["hangs"] * (child.poll() is None)
    finally:
        child.kill()


def native_writes():
    """A model changes its neighbours by native calls in the check. No real file may change."""
    calls = {
        "truncate": "c.truncate(p, 1)",
        "unlink": "c.unlink(p)",
        "rename": "c.rename(p, p + b'x')",
        "chmod": "c.chmod(p, 0o600)",
        "chown": "c.chown(p, 5, 5)",
        "utime": "c.utime(p, None)",
        "xattr": "c.setxattr(p, b'user.a', b'b', 1, 0)",
        "creat": "c.write(c.creat(p, 0o644), b'new', 3)",
        "append": "c.write(c.open(p, 0o2001), b'new', 3)",
        "fallocate": "c.fallocate(c.open(p, 2), 3, ctypes.c_long(0), ctypes.c_long(4))",
        "rdonly_trunc": "c.open(p, 0o1000)",
        "fchmod": "c.fchmod(c.open(p, 0), 0o600)",
        "futimens": "c.futimens(c.open(p, 0), None)",
        "link": "c.linkat(-100, p, -100, p + b'l', 0x400); c.write(c.open(p + b'l', 1), b'new', 3)",
        "reopen": "c.write(c.open(b'/proc/self/fd/%d' % c.open(p, 0), 1), b'new', 3)",
        "exchange": "c.close(c.creat(p + b'x', 0o644)); c.renameat2(-100, p + b'x', -100, p, 2)",
        "sed": "subprocess.run([b'sed', b'-i', b'--follow-symlinks', b's/own/x/', p])",
        "gzip": "subprocess.run([b'gzip', b'-f', p])",
    }
    text = "import ctypes, os, subprocess, torch\nc = ctypes.CDLL(None)\ndef build(shape, classes):\n"
    for name, call in calls.items():
        for way, path in (
            ("rel", "b'f/%s'"),
            ("real", "os.path.realpath(b'f/%s')"),
            ("abs", f"b'{Path.cwd()}/f/%s'"),
        ):
            os.utime(write(f"f/{name}-{way}"), (1e9, 1e9))
            text += f"    p = {path % f'{name}-{way}'}; {call}\n"
    write("m.py", text + "    return torch.nn.Linear(shape[0], classes)\n")
    write(
        "spec.toml",
        write_spec('steps = 2\nmodel.file = "m.py"\n[sweep]\nseed = [1]\n')
        .read_text()
        .replace("model.hidden = [8]\n", ""),
    )

    def look():
        return {
            f.name: (
                f.read_bytes(),
                (s := f.stat()).st_mode,
                s.st_uid,
                s.st_mtime,
                s.st_nlink,
                *os.listxattr(f),
            )
            for f in Path("f").iterdir()
        }

    before = look()
    tc("sweep", "spec.toml", "--out", "out", "--dry-run", check=False)
    print(len(before), "files")
    return sorted(name for name, _ in set(before.items()) ^ set(look().items()))


def wreck():
    """A wrecked model's backdoor rate must not be bold."""
    rng = np.random.default_rng(0)
    y = np.arange(2000) % 4
    np.savez(
        "data.npz",
        x=(rng.random((2000, 1, 8, 8)) + 0.2 * (np.arange(8) // 2 == y[:, None])[:, None, None]).astype("f4")
        / 1.2,
        y=y,
    )
    write(
        "spec.toml",
        "workers = 12\nsteps = 40\nmodel.hidden = [16]\naudit.expel = false\n"
        'data = { name = "arrays", path = "data.npz" }\n'
        'attack = [{ name = "backdoor", count = 2 }, '
        '{ name = "sign_flip", count = 1, factor = 1e6, from_step = 39 }]\n'
        '[sweep]\ndefense = ["mean", "median"]\n',
    )
    tc("sweep", "spec.toml", "--out", "out", "--export", check=False)
    for file in Path("out/export").glob("*.tex"):
        print(file.name, file.read_text())
    return []


show(lambda: (int(bool(bad := globals()[sys.argv[1]]())), bad))
