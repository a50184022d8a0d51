"""Which flaws of earlier releases a run is the better without.

A spec shows only which flaws may touch it. The run shows more: its model's size, its data's form, its code
and its `state`. An earlier run's flaw sets it apart from this one only if it could have changed this one too.
"""

from collections.abc import Callable, Collection
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from turncoat.bundle.code import Code
from turncoat.ledger.errors import Damaged
from turncoat.ledger.files.history import FolderHistory
from turncoat.protocol.manifest import Manifest
from turncoat.spec.exact_values import is_plain
from turncoat.spec.flaws import FLAWS
from turncoat.spec.memory import memory_of, state_from_log, unpack_state
from turncoat.training.data.reading import Reading
from turncoat.training.precedent import READING_FILE
from turncoat.training.stored import MIN_NATIVE_WEIGHTS, map_array, read_description

OF_GRADIENT = ("model", "loss", "worker")
DRAWING = (
    "rand",
    "normal",
    "uniform",
    "bernoulli",
    "multinomial",
    "ropout",
    "distributions",
    "Linear",
    "Conv",
)


def mended_in(manifest: Manifest, bundle: Path, among: Collection[str]) -> list[str]:
    """Those that it does not have, and that could have changed its result."""
    spec = manifest.spec
    lacking = (each for each in FLAWS if each.name in among and each.name not in spec.flaws)
    return [it.name for it in lacking if it.effect and it.touches(spec) and _bears(it.name, manifest, bundle)]


def _bears(flaw: str, manifest: Manifest, bundle: Path) -> bool:
    try:
        return flaw not in SIGNS or (bundle.exists() and SIGNS[flaw](manifest, bundle))
    except (OSError, LookupError, Damaged):
        return True


def _may_write_into_factors(manifest: Manifest, bundle: Path) -> bool:
    task, code = read_description(bundle), Code(manifest.spec, bundle)
    has_factors = task.shortcuts != "none" and max(task.sizes, default=0) >= MIN_NATIVE_WEIGHTS
    return has_factors and any(code.may_mention(it, "backward", "hook") for it in code.tables(*OF_GRADIENT))


def _writes_own_inputs(manifest: Manifest, bundle: Path) -> bool:
    code = Code(manifest.spec, bundle)
    return bool(manifest.statistics) or any(
        code.may_mention(it, "write_input") for it in code.tables("attack")
    )


def _needs_exact_state(part: str, manifest: Manifest, bundle: Path) -> bool:
    """By the state after its last step."""
    code, history = Code(manifest.spec, bundle), FolderHistory(bundle.parent)
    word = "learn" if part == "attack" else "state"
    if not (tables := [where for where in code.tables(part) if code.may_mention(where, word)]):
        return False
    if (log := history.aggregate(history.head()[0])) is None:
        return True
    memory = memory_of(state_from_log(np.zeros((1, manifest.layout.padded), np.float32), log))
    return not all(is_plain(unpack_state(memory.get(where, b""))) for where in tables)


def _may_draw(parts: Collection[str], least: int, manifest: Manifest, bundle: Path) -> bool:
    """Whether at least so many of these parts' plug-ins may."""
    code = Code(manifest.spec, bundle)
    return sum(code.may_mention(where, *DRAWING) for where in code.tables(*parts)) >= least


def _may_cache(manifest: Manifest, bundle: Path) -> bool:
    code = Code(manifest.spec, bundle)
    return any(code.may_mention(where, "_version") for where in code.tables("model", "loss"))


def _has_other_black(_: Manifest, bundle: Path) -> bool:
    """Than what a stored 0 becomes."""
    scale = msgspec.json.decode((bundle / READING_FILE).read_bytes(), type=Reading).scale
    zero = -np.ravel(scale.mean) * np.ravel(scale.gain) if scale else 0
    return not ((scale and scale.of_bytes) or np.array_equiv(read_description(bundle).handling.black, zero))


def _has_a_client_each(manifest: Manifest, bundle: Path) -> bool:
    return int(map_array(bundle, "train_group").max()) + 1 == manifest.spec.workers


def _may_attack_with(word: str, in_code: str, manifest: Manifest, bundle: Path) -> bool:
    code = Code(manifest.spec, bundle)
    is_set = any(word in f"{table.name} {table.settings}".lower() for table in manifest.spec.attack)
    return is_set or any(code.mentions(where, in_code) for where in code.tables("attack"))


def _tunes_against_state(manifest: Manifest, bundle: Path) -> bool:
    code = Code(manifest.spec, bundle)
    has_state = manifest.spec.defense.name == "foolsgold" or any(
        code.mentions(where, "state") for where in code.tables("defense")
    )
    return has_state and _may_attack_with("tuned", "tuned", manifest, bundle)


def _may_draft_alone(manifest: Manifest, bundle: Path) -> bool:
    spec = manifest.spec
    sizes = (len(it.ids or ()) or it.count or (it.share or 0) * spec.workers for it in spec.attack)
    is_few = spec.is_partial or any(size < 1.5 for size in sizes)
    return is_few and _may_attack_with("coalition", "sees", manifest, bundle)


SIGNS: dict[str, Callable[[Manifest, Path], bool]] = {
    "shared_factors": _may_write_into_factors,
    "tags_as_tokens": lambda _, bundle: bool(read_description(bundle).form.vocabulary),
    "zero_as_black": _has_other_black,
    "redealt_clients": _has_a_client_each,
    "median_statistics": lambda manifest, _: bool(manifest.statistics),
    "doubted_statistics": lambda manifest, _: bool(manifest.statistics),
    "one_class_top_up": lambda manifest, bundle: bool(
        map_array(bundle, "shards")[:, 2].min() <= manifest.spec.data.batch
    ),
    "loose_statistics": _writes_own_inputs,
    "loose_defense_state": partial(_needs_exact_state, "defense"),
    "unseeded_top_levels": partial(_may_draw, ["loss", "worker"], 1),
    "stale_caches": _may_cache,
    "alike_stages": partial(_may_draw, ["defense"], 2),
    "loose_attack_state": partial(_needs_exact_state, "attack"),
    "sampled_diameter": partial(_may_attack_with, "min_max", "MinMax"),
    "forgetful_tries": _tunes_against_state,
    "lone_drafts": _may_draft_alone,
}
