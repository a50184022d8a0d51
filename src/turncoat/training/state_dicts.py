"""Carries a model's `state_dict` out of the process that has run its plug-in, as data and never as code."""

import io
import pickle
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import torch

ARRAY_PARTS: list[Any] = [
    np.ndarray,
    np.dtype,
    *(each.__reduce__()[0] for each in (np.zeros(0), np.float64())),
    *{type(np.dtype(code)) for code in np.typecodes["All"] if code != "O"},
]


def packed_state_dict(bundle: Path, digests: dict[str, bytes], model: bytes) -> list[tuple[str, bytes]]:
    """In a clean process. Extra state of classes that only the plug-in's code could rebuild is left out."""
    from turncoat.training.task import Task

    packed = []
    for name, entry in Task(bundle, digests).state_dict(np.frombuffer(model, np.float32).copy()).items():
        with suppress(pickle.PickleError, AttributeError, TypeError):
            is_tensor = isinstance(entry, torch.Tensor)
            torch.save(
                entry.as_subclass(torch.Tensor).contiguous() if is_tensor else entry, file := io.BytesIO()
            )
            unpacked(file.getvalue())
            packed.append((name, file.getvalue()))
    return packed


def unpacked(entry: bytes) -> Any:
    with torch.serialization.safe_globals(ARRAY_PARTS):
        return torch.load(io.BytesIO(entry), weights_only=True)
