"""Inputs and defenses for these tests."""

from pathlib import Path

import numpy as np

from tests.decoding import decode_input
from turncoat.defenses import RULES, STAGES, LocalPieces, make_defense
from turncoat.kernels.codec import encode_input
from turncoat.spec import spec_from_dict
from turncoat.spec.layout import Layout
from turncoat.spec.seeds import derive

CHAINS = [{"name": "trimmed_mean", "before": [stage]} for stage in STAGES] + [
    {"name": "centered_clip", "before": ["bucketing"]},
    {"name": "multi_krum", "before": ["arc", "nnm"]},
    {"name": "geometric_median", "before": ["nnm", "norm_clip"]},
]
IN_BOTH_SCOPES = [name for name, rule in RULES.items() if not rule.whole_only]
TABLES = [{"name": name} for name in IN_BOTH_SCOPES] + CHAINS
ROBUST = [table for table in TABLES if table["name"] != "mean"]


def label(table):
    return "+".join([*table.get("before", []), table["name"]])


def defense_of(workers, folder=Path(), **table):
    return make_defense(spec_from_dict({"workers": workers, "steps": 1, "defense": table}, folder), folder)


def gaussian_rows(count, size, seed=0):
    random = np.random.default_rng(seed)
    return random.normal(size=size) / 2 + random.normal(size=(count, size)) * random.uniform(
        0.5, 2, (count, 1)
    )


def padded(layout, vector):
    result = np.zeros(layout.padded, np.float32)
    result[: layout.size] = vector
    return result.reshape(layout.slices, layout.width)


def encoded(rows, encoding, slices=None, group=1):
    layout = Layout(slices or len(rows), rows.shape[1], encoding, group=group)
    inputs = np.zeros((len(rows), layout.input_bytes), np.uint8)
    for worker, row in enumerate(rows):
        encode_input(layout, padded(layout, row).ravel(), inputs[worker], derive(0, worker))
    return layout, inputs


def pieces_of(rows, encoding, slices=None, group=1):
    """The pieces, and the padded rows that they stand for."""
    layout, inputs = encoded(rows, encoding, slices, group)
    values = np.stack([decode_input(layout, buffer) for buffer in inputs]).astype(np.float64)
    return all_of(layout, inputs), values


def all_of(layout, inputs):
    return LocalPieces.of_inputs(layout, inputs, range(len(inputs)), range(len(inputs)))


def holding(layout, inputs, slices, link=None):
    """Some slices as a host holds them: slice by slice, in slots that are not in the workers' order."""
    slots = np.random.default_rng(slices.start).permutation(len(inputs) + 3)[: len(inputs)]
    values = np.ones((len(slices), len(inputs) + 3, layout.width), layout.dtype)
    scales = np.full(values.shape[:2], np.nan, np.float32)
    values[:, slots] = layout.pieces(inputs)[:, slices].swapaxes(0, 1)
    scales[:, slots] = layout.scales(inputs)[:, slices].T
    return LocalPieces(layout, slices, values, scales, slots, np.arange(len(inputs)), link)
