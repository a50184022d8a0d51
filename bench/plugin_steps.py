"""Prints what each kind of plug-in costs, for comparing two installations in turns.

python bench/plugin_steps.py [--steps 24] [--machines N] [CASE ...]

Run it in a checkout. A case changes the main job, and a ratio is to the case "main". "lora" and "sweep" need
`transformers` and `peft`, and fetch distilgpt2 and DistilBERT before the clock starts.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
from attack_plugins import HEAD, TWINS

EXAMPLES = Path("examples").absolute()
WARM_STEPS, DISPUTE_STEP = 8, 20
CONVICTING_STEPS = 56  # after those, in which disputes still have a plug-in model repeated
OWN_ATTACK, OWN_MODEL = "attack=[{file='OWN', share=0.25}]", "model={file='OWN'}"
NEAREST_ROWS = """
import numpy as np

def defend(rows, f):
    centre = rows.mean(axis=0)
    distances = np.array([np.linalg.norm(row - centre) for row in rows])
    return rows[np.sort(np.argsort(distances, kind="stable")[: len(rows) - f])].mean(axis=0)
"""
ROWS_ALONE = """
import time
rows = np.random.default_rng(0).random((512, 1_986_000), np.float32)
began = time.perf_counter()
defend(rows, 170)
print(time.perf_counter() - began)
"""
MLP = """
import torch

class Net(torch.nn.Module):
    def __init__(self, widths=(784, 1024, 1024, 128, 10)):
        super().__init__()
        self.layers = torch.nn.ModuleList(map(torch.nn.Linear, widths, widths[1:]))

    def forward(self, x):
        *hidden, last = self.layers
        for layer in hidden:
            x = layer(x.flatten(1)).relu()
        return last(x)

def build(shape, classes):
    return Net()
"""
CNN = """
from torch import nn

def build(shape, classes):
    blocks = [(nn.Conv2d(*each, 3, padding=1), nn.ReLU(), nn.MaxPool2d(2)) for each in ((1, 32), (32, 64))]
    return nn.Sequential(*blocks[0], *blocks[1], nn.Flatten(), nn.Linear(64 * 49, classes))
"""
LATE_LIAR = f"attack=[{{name='sign_flip', count=2, from_step={DISPUTE_STEP}}}]"
CASES = {  # the source of the file OWN, and what each sets
    "main": ("",),
    "nearest": ("", f"defense={{file='{EXAMPLES}/nearest_mean.py'}}"),
    "clip": ("", f"defense={{file='{EXAMPLES}/centered_clip.py', iterations=1}}"),
    "alie": (HEAD + TWINS["alie"]["by craft"], OWN_ATTACK),
    "rows": (NEAREST_ROWS, "defense={file='OWN'}"),
    "winsorized": ("", "workers=128", f"defense={{file='{EXAMPLES}/winsorized_mean.py'}}"),
    "mlp": (MLP, OWN_MODEL),
    "mlp-once": (MLP, OWN_MODEL, "compute.once=true"),
    "dispute": (CNN, OWN_MODEL, "workers=32", "data.batch=64", "audit={peers=4}", LATE_LIAR),
    **{name: ("", f"defense={{name='{name}'}}") for name in ("flame", "fldetector", "rlr")},
    "products": (
        "def defend(products): return (products.sum(1) > 0) / len(products)",
        "defense={file='OWN'}",
    ),
    "write_scaled": (HEAD + TWINS["sign_flip"]["by write_scaled"], OWN_ATTACK),
    "whole-gradient": (HEAD + TWINS["sign_flip"]["by a whole gradient"], OWN_ATTACK),
}
CORES = {"winsorized": 8, "dispute": 8}
ADAPTED = """
import peft, transformers

def build(shape, classes):
    base = transformers.AutoModelFor{}.from_pretrained("distilbert/{}")
    return peft.get_peft_model(base, peft.LoraConfig(r=4, {}))
"""
FINE_TUNING = """
workers = 8
model.file = "own.py"
optimizer = { name = "adamw", rate = 0.003 }
audit = { expel = false, peers = 0, spot = 0, outliers = 0 }
"""
PRETRAINED = {  # the source of own.py, and the rest of the spec
    "lora": (
        ADAPTED.format("CausalLM", "distilgpt2", 'target_modules=["c_attn"], task_type="CAUSAL_LM"'),
        """steps = 1
data = { name = "tokens", path = "tokens.bin", context = 32, batch = 2, classes = 50257, test_tokens = 1024 }
defense.name = "trimmed_mean"
attack = [{ name = "sign_flip", factor = 5, count = 2 }]""",
    ),
    "sweep": (
        ADAPTED.format(
            "SequenceClassification",
            "distilbert-base-uncased",
            'target_modules=["q_lin", "v_lin"], task_type="SEQ_CLS"',
        ),
        """steps = 6
data = { name = "arrays", path = "lines.npz", tokens = true, batch = 4 }
compute.once = true
attack = [{ name = "backdoor", count = 2, size = 1, value = 12935, target = 0 }]
sweep = { seed = [1, 2], defense = ["mean", "median"] }""",
    ),
}
TABLE = ["main", "nearest", "clip", "alie", "rows", "winsorized", "mlp", "mlp-once", "dispute", *PRETRAINED]


def python(*arguments: object, **options: Any) -> str:
    command = [sys.executable, *map(str, arguments)]
    return str(subprocess.run(command, check=True, capture_output=True, text=True, **options).stdout)


def commits(run: Path) -> list[float]:
    return [json.loads(line)["time"] for line in (run / "steps.jsonl").read_text().splitlines()]


def step_times(case: str, folder: Path, steps: int, flags: list[str]) -> list[float]:
    source, *changes = CASES[case]
    (folder / "own.py").write_text(source)
    steps += CONVICTING_STEPS * (source == MLP)
    steps = {"rows": WARM_STEPS + 5, "dispute": DISPUTE_STEP + 10}.get(case, steps)
    changes += f"steps={steps}", f"evaluate_every={steps}"  # a short run would else score every other step
    sets = [f"--set={each.replace('OWN', f'{folder}/own.py')}" for each in changes]
    cores = sorted(os.sched_getaffinity(0))[: CORES.get(case)]
    command = "-m", "turncoat", "run", EXAMPLES / "main.toml", *flags, *sets, "--out", folder / "run"
    python(*command, preexec_fn=lambda: os.sched_setaffinity(0, cores))
    return [later - earlier for earlier, later in pairwise(commits(folder / "run")[WARM_STEPS:])]


def waits(case: str, folder: Path) -> str:
    source, spec = PRETRAINED[case]
    (folder / "own.py").write_text(source)
    (folder / "spec.toml").write_text(FINE_TUNING + spec)
    random = np.random.default_rng(0)
    random.integers(50257, size=70_000, dtype=np.uint16).tofile(folder / "tokens.bin")
    np.savez(folder / "lines.npz", x=random.integers(30_000, size=(1200, 16)), y=np.arange(1200) % 2)
    python("-c", f"{source}\nbuild(0, 0)")
    own = {"cwd": folder, "env": {**os.environ, "XDG_STATE_HOME": str(folder / "state")}}

    def timed(out: str) -> float:
        began = time.time()
        python("-m", "turncoat", "sweep" if case == "sweep" else "simulate", "spec.toml", "--out", out, **own)
        return (time.time() if case == "sweep" else commits(folder / out)[0]) - began

    if case == "sweep":
        return f"four cells in {timed('cells'):.0f} s"
    return f"the first step after {timed('first'):.1f} s, and {timed('second'):.1f} s when checked before"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=TABLE)
    parser.add_argument("--steps", type=int, default=24)
    parser.add_argument("--machines", type=int)
    given = parser.parse_args()
    flags, usual_s = [f"--machines={given.machines}"] if given.machines else [], dict[str, float]()

    def result(case: str, folder: Path) -> str:
        if case in PRETRAINED:
            return waits(case, folder)
        times, words = step_times(case, folder, given.steps, flags), ""
        if CASES[case][0] == MLP:
            early_s, times = statistics.median(times[: given.steps - WARM_STEPS]), times[CONVICTING_STEPS:]
            words = f"{1000 * early_s:.0f} ms while attackers are convicted, and then "
        step_s = usual_s[case] = statistics.median(times)
        words += f"{1000 * step_s:.0f} ms a step"
        if case == "dispute":
            return f"{words}, and at most {max(times):.2f} s, or {max(times) / step_s:.1f} steps"
        if case == "rows":
            return f"{words}, and {1000 * float(python('-c', NEAREST_ROWS + ROWS_ALONE)):.0f} ms alone"
        return (
            f"{words}, {step_s / usual_s['main']:.2f} times"
            if "main" in usual_s and case not in CORES
            else words
        )

    for case in given.cases:
        with tempfile.TemporaryDirectory() as folder:
            try:
                print(f"{case}: {result(case, Path(folder))}", flush=True)
            except subprocess.CalledProcessError as error:  # as where a release lacks what the case needs
                print(f"{case}: failed with {error.stderr.strip()[-200:]}", flush=True)


if __name__ == "__main__":
    main()
