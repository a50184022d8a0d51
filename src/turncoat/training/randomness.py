"""The global random generators, from which dropout and researchers' code draw.

PyTorch's is among them once it has been imported. In a process only one thread at a time uses them.
"""

import importlib
import random
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np


def loaded_torch() -> Any:
    """PyTorch, or None if this process has had no use for it. Waits if another thread is importing it."""
    return importlib.import_module("torch") if "torch" in sys.modules else None


def seed_globals(seed: bytes) -> None:
    if torch := loaded_torch():
        # torch.manual_seed also visits every kind of accelerator, which takes far longer.
        torch.default_generator.manual_seed(int.from_bytes(seed[:8], "little"))
    np.random.seed(int.from_bytes(seed[8:12], "little"))
    random.seed(int.from_bytes(seed[16:], "little"))


def get_states() -> tuple[Any, Any, Any]:
    torch = loaded_torch()
    return torch.get_rng_state() if torch else None, np.random.get_state(), random.getstate()


def set_states(states: tuple[Any, Any, Any]) -> None:
    if states[0] is not None:
        loaded_torch().set_rng_state(states[0])
    np.random.set_state(states[1])
    random.setstate(states[2])


def carried_states() -> list[Any]:
    """As plain values, for another process."""
    of_torch, *others = get_states()
    return [None if of_torch is None else of_torch.numpy(), *others]


def take_carried(states: list[Any]) -> None:
    """PyTorch's counts only if both processes have loaded that."""
    (of_torch, of_numpy, (version, words, gauss)), torch = states, loaded_torch()
    of_torch = torch.from_numpy(of_torch) if torch and of_torch is not None else None
    set_states((of_torch, tuple(of_numpy), (version, tuple(words), gauss)))


def positions() -> object:
    """It compares equal for as long as nobody draws or seeds."""
    of_torch, (_, words, *of_numpy), of_python = get_states()
    return of_torch is not None and of_torch.numpy().tobytes(), words.tobytes(), of_numpy, of_python


@contextmanager
def undrawn() -> Iterator[None]:
    """Afterwards the generators are as they were."""
    states = get_states()
    try:
        yield
    finally:
        set_states(states)


@contextmanager
def seeded(seed: bytes) -> Iterator[None]:
    """As `undrawn`, with the generators seeded."""
    with undrawn():
        seed_globals(seed)
        yield
