"""Prints the median step of the headline with each kind of plug-in, for comparing two installations in turns.

python bench/plugin_steps.py [--steps 24] [CASE ...]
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
CASES = {  # what each sets, and the source of the file OWN
    "by coordinate": (f"defense={{file='{EXAMPLES}/winsorized_mean.py'}}", ""),
    "by products": (
        "defense={file='OWN'}",
        "def defend(products): return (products.sum(1) > 0) / len(products)",
    ),
    "craft": (OWN_ATTACK, HEAD + TWINS["alie"]["by craft"]),
    "write_scaled": (OWN_ATTACK, HEAD + TWINS["sign_flip"]["by write_scaled"]),
    "whole gradient": (OWN_ATTACK, HEAD + TWINS["sign_flip"]["by a whole gradient"]),
}


def timed(case: str, steps: int) -> str:
    change, source = CASES[case]
    with tempfile.TemporaryDirectory() as scratch:
        (own := Path(scratch, "own.py")).write_text(source)
        sets = [change.replace("OWN", str(own)), f"steps={steps}", "optimizer.rate=0.02"]
        sets += ["exchange.late=wait", "exchange.precision=exact"]
        command = [
            sys.executable,
            "-m",
            "turncoat",
            "run",
            EXAMPLES / "headline.toml",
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
    given = parser.parse_args()
    for case in given.cases:
        print(timed(case, given.steps), flush=True)


if __name__ == "__main__":
    main()
