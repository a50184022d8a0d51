"""Whether an environment variable counts as it did in a run.

Up to 0.7.0 a run had only a hash that is slow to guess from, unless the value was a path in its index.
"""

import os
from contextlib import suppress
from pathlib import Path

from blake3 import blake3

from turncoat.spec.frozen.environment import USUAL_PLACES, slow_hash
from turncoat.spec.frozen.index import Frozen, digest_of
from turncoat.system.plugin_process import first_surroundings


def _value_of(variable: str) -> str:
    """Its hash before any plug-in ran. Empty if it is unset or an absolute path, since no place counts."""
    value = first_surroundings()[0].get(variable)
    return "" if value is None or value.startswith("/") else slow_hash(variable, value)


def _held_below(frozen: Frozen, value: str) -> list[str]:
    """The files to which an absolute path leads. One above the project, such as `HOME`, means none."""
    start = f"{os.path.normpath(value).rstrip('/')}/"
    return (
        []
        if f"{frozen.folder}/".startswith(start)
        else [it for it in frozen.files if f"{it}/".startswith(start)]
    )


def meaning_of(frozen: Frozen, name: str, used: set[str]) -> str:
    """Its hash. That of a path covers the files there that a plug-in has `used`, or the spec names."""
    if not (path := frozen.values.get(name)):
        return frozen.variables[name]
    places = used.union(*frozen.named.values()).intersection(_held_below(frozen, path))
    found = sorted(f"{it.removeprefix(os.path.normpath(path))}:{frozen.files[it]}" for it in places)
    return blake3(os.fsencode("\0".join(found))).hexdigest() if found else frozen.variables[name]


def unlike_in_replays(frozen: Frozen) -> list[str]:
    """Those that differ here, and that a replay cannot get from the run."""
    if frozen.env is not None:
        return [name for name in frozen.passed if name not in first_surroundings()[0]]
    return sorted(name for name in frozen.variables.keys() - frozen.values if has_changed(frozen, name))


def has_changed(frozen: Frozen, name: str) -> bool:
    """A path to held files has if it now leads to other contents, or only one of the two is set.

    So has one that was unset and now leads to any file, which the plug-in might read.
    """
    then, now = frozen.values.get(name) or "", first_surroundings()[0].get(name)
    if frozen.env is not None:
        return now != frozen.env[name]
    if (then and not now) or (now and not then and _held_below(frozen, now)):
        return True
    if now and frozen.values.get(name, "") is None and not USUAL_PLACES.match(name) and _has_contents(now):
        return True
    return _value_of(name) != frozen.variables[name] or any(
        digest_of(f"{now}{each.removeprefix(os.path.normpath(then))}") not in (frozen.files[each], None)
        for each in (_held_below(frozen, then) if now else ())
    )


def _has_contents(path: str) -> bool:
    with suppress(OSError):
        return Path(path).is_file() or any(Path(path).iterdir())
    return False
