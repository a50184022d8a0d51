"""Plug-ins as researchers write them: in PyTorch, with dropout, and with a training script's first lines."""

FIRST_LINES = [
    "torch.manual_seed(42); np.random.seed(42); random.seed(42)",
    "torch.set_num_threads(2)",
    "torch.set_flush_denormal(True)",
    "torch.use_deterministic_algorithms(True)",
    "torch.backends.mkldnn.enabled = False",
    "os.chdir(os.path.dirname(os.path.abspath(__file__)))",
]
# After this no call fails for what native code tries, so only Landlock and modes stand in its way.
UNNOTED = "__import__('resource').setrlimit(10, (0, -1))"
IMPORTS = """\
import os, random
import numpy as np
import torch
from torch import nn
from turncoat.lab.attacks import Attack, CraftedAttack, write_scaled
"""
SOURCES = {
    "model": """
def build(shape, classes):
    return nn.Sequential(nn.Linear(shape[0], 96), nn.GELU(), nn.Dropout(0.2), nn.Linear(96, classes))
""",
    "data": """
def load():
    y = np.random.randint(4, size=600)
    return {"x": torch.randn(4, 24).numpy()[y] + np.random.normal(size=(600, 24)), "y": y}
""",
    "loss": """
SMOOTHING = torch.rand(()).item() / 5
def loss(logits, labels):
    return nn.functional.cross_entropy(nn.functional.dropout(logits, 0.1), labels, label_smoothing=SMOOTHING)
""",
    "optimizer": """
def update(model, gradient, slots, rate):
    gradient = torch.from_numpy(gradient)
    slots[0] = 0.5 * slots[0] + (gradient / (gradient.abs().sum() / len(gradient) + 1e-8)).tanh().numpy()
    return model - rate / 10 * slots[0]
""",
    "whole": """
def defend(rows, root, state):
    state["seen"] = {"one", "two", "three", "four", *state.get("seen", ())}
    rows = torch.from_numpy(rows)
    distances = (rows - rows.median(0).values - torch.from_numpy(root) / 10).square().sum(1)
    return (torch.softmax(-distances, 0) @ rows).numpy()
""",
    "by_coordinate": """
PER_COORDINATE = True
def defend(rows, step):
    torch.manual_seed(step)
    return np.median(rows[torch.randperm(len(rows))[1:].numpy()], axis=0)
""",
    "stage": """
def stage(products):
    kept = nn.functional.dropout(torch.ones(len(products)), 0.2)
    return (torch.from_numpy(products).sum(1).sigmoid() * (kept + 1) / 2).numpy()
""",
    "crafted": """
class Mine(CraftedAttack):
    def learn(self, view, state):
        state["words"] = {f"worker {worker}" for worker in view.admitted}
    def craft(self, view):
        whole = view.gather(view.mean)
        whole *= -torch.from_numpy(whole).softmax(1).sum().item() / len(whole)
        return whole[view.slices]
attack = Mine
""",
    "solo": """
class Mine(Attack):
    def write_input(self, job, turn):
        return write_scaled(job, -1, lambda x, y: (x + torch.randn_like(x), y))
    def own(self, turn, result):
        return 2 * result
attack = Mine
""",
}


def write(folder, name, source, *first_lines):
    """Returns the file's name."""
    (folder / f"{name}.py").write_text("\n".join([IMPORTS, *first_lines, source]))
    return f"{name}.py"
