"""label_faults.py OUT: writes the faults of `load.py --main` in the form that checks/promises reads."""

import json
import sys
from pathlib import Path

out = Path(sys.argv[1])
with (out / "record/faults.jsonl").open("w") as file:
    for f in map(json.loads, (out / "faults.jsonl").read_text().splitlines()):
        text, is_disabling = f"{f['kind']} {f['machines']} {f['text']}", len(f["machines"]) > 1
        print(
            json.dumps({"start": f["t0"], "end": f["t1"], "text": text, "disabling": is_disabling}), file=file
        )
