"""Prints the median step with each kind of plug-in, for comparing two installations in turns.

python bench/plugin_steps.py [--steps 24] [--machines N] [CASE ...]

The cases whose names begin with "main" change only the main job's defense. The others are on the headline.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path

from attack_plugins import HEAD, TWINS

EXAMPLES = Path(__file__).parents[1] / "examples"
WARM_STEPS = 8
OWN_ATTACK = "attack=[{file='OWN', share=0.25}]"
NEAREST_ROWS = """
import numpy as np

def defend(rows, f):
    centre = rows.mean(axis=0)
    distances = np.array([np.linalg.norm(row - centre) for row in rows])
    return rows[np.sort(np.argsort(distances, kind="stable")[: len(rows) - f])].mean(axis=0)
"""
CASES = {  # what each sets, and the source of the file OWN
    "main": ("name=main", ""),
    "main-nearest": (f"defense={{file='{EXAMPLES}/nearest_mean.py'}}", ""),
    "main-clip": (f"defense={{file='{EXAMPLES}/centered_clip.py', iterations=1}}", ""),
    "main-rows": ("defense={file='OWN'}", NEAREST_ROWS),
    **{f"main-{name}": (f"defense={{name='{name}'}}", "") for name in ("flame", "fldetector", "rlr")},
    "by coordinate": (f"defense={{file='{EXAMPLES}/winsorized_mean.py'}}", ""),
    "by products": (
        "defense={file='OWN'}",
        "def defend(products): return (products.sum(1) > 0) / len(products)",
    ),
    "craft": (OWN_ATTACK, HEAD + TWINS["alie"]["by craft"]),
    "write_scaled": (OWN_ATTACK, HEAD + TWINS["sign_flip"]["by write_scaled"]),
    "whole gradient": (OWN_ATTACK, HEAD + TWINS["sign_flip"]["by a whole gradient"]),
}


def timed(case: str, steps: int, flags: list[str]) -> str:
    change, source = CASES[case]
    with tempfile.TemporaryDirectory() as scratch:
        (own := Path(scratch, "own.py")).write_text(source)
        sets = [change.replace("OWN", str(own)), f"steps={steps}"]
        if not (is_main := case.startswith("main")):
            sets += ["optimizer.rate=0.02", "exchange.late=wait", "exchange.precision=exact"]
        command = [
            sys.executable,
            "-m",
            "turncoat",
            "run",
            EXAMPLES / ("main.toml" if is_main else "headline.toml"),
            *flags,
            "--out",
            f"{scratch}/run",
        ]
        began = time.time()
        subprocess.run([*command, *(f"--set={each}" for each in sets)], check=True, capture_output=True)
        lines = [json.loads(line) for line in Path(scratch, "run", "steps.jsonl").read_text().splitlines()]
    step_s = statistics.median(b["time"] - a["time"] for a, b in pairwise(lines[WARM_STEPS:]))
    first_s, model = lines[0]["time"] - began, lines[-1]["model_hash"][:8]
    return f"{case}: {1000 * step_s:.0f} ms a step, the first after {first_s:.1f} s, model {model}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES))
    parser.add_argument("--steps", type=int, default=24)
    parser.add_argument("--machines", type=int)
    given = parser.parse_args()
    flags = [f"--machines={given.machines}"] if given.machines else []
    for case in given.cases:
        print(timed(case, given.steps, flags), flush=True)


if __name__ == "__main__":
    main()
