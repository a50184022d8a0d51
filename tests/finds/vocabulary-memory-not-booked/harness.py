"""What the scripts of this area share: a temporary folder, `turncoat simulate`, and the exit codes."""

import json
import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"


class Result:
    def __init__(self, out, done):
        self.out, self.code = Path(out).absolute(), done.returncode
        self.text = (done.stdout + done.stderr).strip()
        file = self.out / "summary.json"
        self.summary = json.loads(file.read_text()) if file.exists() else {}
        self.notes = self.summary.get("notes", [])
        self.refused = self.code == 2 and "Traceback" not in self.text
        self.last = (self.text.splitlines() or [""])[-1].replace(os.getcwd() + "/", "")

    def finished(self):
        assert self.code == 0, f"exit {self.code}: {self.text[-1500:]}"
        return self

    @property
    def run(self):
        import turncoat

        return turncoat.Run(self.out)

    @property
    def metrics(self):
        return [json.loads(line) for line in (self.out / "metrics.jsonl").read_text().splitlines()]


def turncoat(*words, timeout=240):
    return subprocess.run(["turncoat", *map(str, words)], capture_output=True, text=True, timeout=timeout)


def simulate(name, spec):
    Path(f"{name}.toml").write_text(spec)
    return Result(f"runs/{name}", turncoat("simulate", f"{name}.toml", "--out", f"runs/{name}"))


def verdict(is_bug, text):
    print(("BUG: " if is_bug else "OK: ") + " ".join(text.split()))
    return int(bool(is_bug))


def show(main):
    with tempfile.TemporaryDirectory() as folder:
        os.makedirs(f"{folder}/work")
        os.chdir(f"{folder}/work")
        os.environ["XDG_STATE_HOME"] = f"{folder}/state"
        try:
            code = main()
        except Exception as error:
            traceback.print_exc()
            print(f"NO VERDICT: {' '.join(repr(error).split())[:300]}")
            code = 2
        os.chdir("/")
    sys.exit(code)
