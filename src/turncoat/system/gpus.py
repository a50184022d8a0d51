"""Which GPUs this machine has. Only a device process may see them, so others pass the user's choice on."""

import os
import subprocess
import sys
from collections.abc import Mapping
from importlib.util import find_spec

from turncoat.system.sandbox import MARK

VISIBLE, CHOSEN, ALL = "CUDA_VISIBLE_DEVICES", "TURNCOAT_VISIBLE_GPUS", "all"
LISTING_S = 60.0
# A process that has asked the driver can have no fork that uses it.
_LIST = """
from ctypes import CDLL, byref, c_int, create_string_buffer
driver, count, name = CDLL("libcuda.so.1"), c_int(), create_string_buffer(256)
driver.cuInit(0) or driver.cuDeviceGetCount(byref(count))
for index in range(count.value):
    driver.cuDeviceGetName(name, len(name), index) or print(name.value.decode())
"""


def hiding_gpus(variables: Mapping[str, str]) -> dict[str, str]:
    """What to add to them. Autograd starts a thread for each GPU that it sees, and then fails in a fork."""
    return {
        CHOSEN: variables.get(CHOSEN, variables.get(VISIBLE, ALL)),
        VISIBLE: "",
        "HIP_VISIBLE_DEVICES": "",
    }


def with_gpus(variables: Mapping[str, str]) -> dict[str, str]:
    chosen = hiding_gpus(variables)[CHOSEN]
    others = {name: value for name, value in variables.items() if name != VISIBLE}
    if MARK in others and (library := find_spec("turncoat.kernels._thread_names")):
        others["LD_PRELOAD"] = f"{library.origin} {others.get('LD_PRELOAD', '')}"
    return others if chosen == ALL else others | {VISIBLE: chosen}


def gpu_names() -> list[str]:
    """None if there is no driver, or it does not answer."""
    command = [sys.executable, "-I", "-S", "-c", _LIST]
    try:
        listed = subprocess.run(command, env=with_gpus(os.environ), capture_output=True, timeout=LISTING_S)
    except subprocess.TimeoutExpired:
        return []
    return listed.stdout.decode().splitlines()
