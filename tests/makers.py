"""A stand-in for a processor of the other maker. On an Intel one it gives the bits of real AMD runs."""

import subprocess
from pathlib import Path


def is_intel():
    return "GenuineIntel" in Path("/proc/cpuinfo").read_text()


def as_other_maker(folder):
    """The variables by which MKL gets the other answer when it asks for the maker."""
    intel = int(not is_intel())
    answers = {"intel_cpu_true": intel, "intel_cpu": intel, "cpuiszen": 1 - intel}
    source = "".join(f"int mkl_serv_{name}(void) {{ return {answer}; }}" for name, answer in answers.items())
    library = folder / "maker.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=source.encode(), check=True)
    return {"LD_PRELOAD": str(library)}
