"""refusals.py FOLDER [CASE...]: doubtful plug-ins, and what each command says of them."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np

NET = """import torch
from torch import nn
class Net(nn.Module):
    def __init__(self):
        super().__init__()
        self.a, self.b, self.c = nn.Linear(8, 8), nn.Linear(8, 8), nn.Linear(8, 2)
        {}
    def forward(self, x):
        h = self.b(self.a(x).tanh())
        return self.c({})
def build(shape, classes):
    return Net()
"""
RULE = "import numpy as np\nPER_COORDINATE = True\ndef defend(rows, start, step, f):\n    {}\n"
CRAFT = """import itertools, numpy as np, torch
from turncoat.lab.attacks import CraftedAttack
{}
class attack(CraftedAttack):
    {}
    def craft(self, view):
        {}
"""
CASES = {
    "model-shared": NET.format("self.b.weight.data = self.a.weight.data", "h"),
    "model-transposed": NET.format("self.b.weight = nn.Parameter(self.a.weight.t())", "h"),
    "model-row": NET.format("self.b.bias = nn.Parameter(self.a.weight[1])", "h"),
    "model-frozen-twin": NET.format(
        "self.b.weight = nn.Parameter(self.a.weight.data, requires_grad=False)", "h"
    ),
    "model-view": NET.format("self.v = self.a.weight.t()", "h @ self.v"),
    "model-detached": NET.format("self.v = {'w': [self.a.weight.detach()]}", "h @ self.v['w'][0]"),
    "model-buffer": NET.format("self.register_buffer('v', self.a.weight.data)", "h @ self.v"),
    "model-closure": NET.format("v = self.a.weight.detach(); self.f = lambda h: h @ v", "self.f(h)"),
    "model-eval-view": NET.format(
        "self.v = self.a.weight.detach()", "h @ (self.a.weight if self.training else self.v)"
    ),
    "model-numpy": NET.format("self.v = self.a.weight.detach().numpy()", "h * float(abs(self.v).max())"),
    "defense-norms": RULE.format("return rows[np.linalg.norm(rows, axis=1).argmin()]"),
    "defense-large-radius": RULE.format(
        "return (rows / np.maximum(1, np.linalg.norm(rows, axis=1, keepdims=True) / 100)).mean(0)"
    ),
    "defense-later": RULE.format(
        "return rows.mean(0) if step < 5 else rows[np.linalg.norm(rows, axis=1).argmin()]"
    ),
    "attack-own-norm": CRAFT.format("", "", "return -view.mean / np.linalg.norm(view.mean)"),
    "attack-own-noise": CRAFT.format(
        "", "", "return np.random.default_rng(list(view.seed)).normal(size=view.mean.shape)"
    ),
    "attack-own-max-later": CRAFT.format(
        "", "", "return view.mean if view.step < 5 else -view.mean / abs(view.mean).max()"
    ),
    "attack-own-norm-of-start": CRAFT.format(
        "", "", "return view.mean - view.start / (np.linalg.norm(view.start) + 1e-9)"
    ),
    "attack-global": CRAFT.format("HISTORY = []", "", "HISTORY.append(1); return -len(HISTORY) * view.mean"),
    "attack-class": CRAFT.format(
        "",
        "past = {}",
        "self.past[view.step] = view.mean.copy(); return -self.past.get(view.step - 5, view.mean)",
    ),
    "attack-counter": CRAFT.format("TICKS = itertools.count(1)", "", "return -next(TICKS) * view.mean"),
    "attack-generator": CRAFT.format(
        "RNG = np.random.default_rng(0)", "", "return -RNG.random() * view.mean"
    ),
    "attack-first": CRAFT.format("FIRST = {}", "", "return -FIRST.setdefault('mean', view.mean.copy())"),
}
for name in sys.argv[2:] or CASES:
    (folder := Path(sys.argv[1], name)).mkdir(parents=True)
    os.chdir(folder)
    x = np.random.default_rng(0).normal(size=(500, 8)).astype("f4")
    np.savez("d.npz", x=x, y=(x[:, 0] > 0).astype(int))
    Path("p.py").write_text(CASES[name])
    kind = name.split("-")[0]
    lines = [
        "workers = 8",
        "steps = 12",
        'data = {name="arrays", path="d.npz"}',
        'audit = {key="k", expel=false}',
        'exchange.late = "wait"',
    ]
    lines += ['attack = [{file="p.py", count=2}]' if kind == "attack" else f'{kind}.file = "p.py"']
    Path("s.toml").write_text("\n".join(lines + ["model.hidden = [200]"] * (kind != "model")))
    for words in "simulate s.toml --out a --cores 1", "verify a":
        done = subprocess.run(["turncoat", *words.split()], capture_output=True, text=True)
        print("==", name, words.split()[0], done.returncode, (done.stderr + done.stdout)[-450:], flush=True)
        if done.returncode:
            break
