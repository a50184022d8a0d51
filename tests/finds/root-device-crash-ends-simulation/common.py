"""What a `show` needs: a temporary folder, the command, and exit code 2 if the script itself fails."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"


def turncoat(*words, limit=200):
    return subprocess.run(
        ["turncoat", *map(str, words)],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=limit,
    )


def must(*words, limit=200):
    done = turncoat(*words, limit=limit)
    assert done.returncode == 0, done.stdout[-2000:]
    return done


def lines(path):
    return (
        [json.loads(line) for line in Path(path).read_text().split("\n")[:-1]] if Path(path).exists() else []
    )


def show(main):
    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    tmp = Path(tempfile.mkdtemp())
    os.chdir(tmp)
    try:
        code = main(tmp)
    except Exception as error:
        traceback.print_exc()
        print("SCRIPT ERROR:", repr(error)[:300])
        code = 2
    finally:
        os.chdir("/")
        if os.environ.get("KEEP"):
            print(tmp, file=sys.stderr)
        else:
            shutil.rmtree(tmp, ignore_errors=True)
    sys.exit(code)
