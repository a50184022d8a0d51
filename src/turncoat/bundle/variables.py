"""The environment variables that plug-ins read.

Runs are published, and any value may be a secret. So a run has only a hash that is slow to guess from,
unless the value is a path that its index has anyway.
"""

import hashlib
import os
import re
from collections.abc import Iterable, Mapping
from contextlib import suppress
from functools import cache
from pathlib import Path

from blake3 import blake3

from turncoat.bundle.named_variables import composed_in, named_in, only_logged_in
from turncoat.spec.frozen.environment import USUAL_PLACES
from turncoat.spec.frozen.index import Frozen, digest_of
from turncoat.system.plugin_process import first_surroundings

OF_A_COMPUTER = re.compile(
    r"LOGNAME|^LANG$|^LC_|^TERM$|^TZ$|CUDA|THREADS"
    r"|(?i:SECRET|PASSW|PASSPHRASE|CREDENTIAL|API_?(TOKEN|KEY)|(DB|SQL|SMTP|MAIL)_?(PASS|PWD?)$)"
    r"|(?<!^G)(?<!_G)HOST|(USER(NAME)?|TOKEN|(?<!TU)KEYS?)(?![A-Z])"
)
# A scheduler sets the first anew for each command, and Turncoat sets the others for its own processes.
OF_A_PROCESS = re.compile(
    r"JOB_?ID|RESTART_COUNT|CPUS_PER_TASK|NODE_?(NAME|LIST)|^PATH$|VISIBLE_DEVICES"
    r"|^(TURNCOAT_|PYTHON|LD_|MALLOC_|GLIBC_|ATEN_|ONEDNN_|MKL_|NPY_|OPENBLAS_|HF_)"
)
OF_SETTINGS, MAX_TEXT_BYTES = (".py", ".yaml", ".yml", ".toml", ".ini", ".cfg", ".env"), 1 << 20


def variables_in(modules: Iterable[str | Path]) -> set[str]:
    return {name for name in named_in(modules) if not OF_A_COMPUTER.search(name)}


def values_in(modules: Iterable[str | Path]) -> dict[str, str]:
    """Of those that count for an experiment."""
    return {name: value_of(name) for name in variables_in(modules) if not OF_A_PROCESS.search(name)}


def value_of(variable: str) -> str:
    """Its hash before any plug-in ran. Empty if it is unset or an absolute path, since no place counts."""
    value = first_surroundings()[0].get(variable)
    return "" if value is None or value.startswith("/") else slow_hash(variable, value)


@cache
def slow_hash(variable: str, value: str) -> str:
    """Reports compare those of any two runs, so the salt cannot be a run's own."""
    salt = os.fsencode(f"turncoat variable {variable}")
    return hashlib.scrypt(os.fsencode(value), salt=salt, n=1 << 14, r=8, p=1, dklen=16).hex()


def counted(read: Mapping[str, bool], files: Mapping[str, Path]) -> list[str]:
    """`read` has the names that a check saw a plug-in read, and whether by its own code.

    Libraries read many unasked, so theirs count only if one of the plug-in's `files` has the name. No check
    makes all calls, so one that is set counts too if the code may put its name together.
    """
    words = words_in(files)
    asked = {name for name, is_own in read.items() if is_own or name in words}
    modules = [file for each, file in files.items() if each.endswith(".py")]
    asked |= composed_in(modules, first_surroundings()[0])
    if logged := asked & only_logged_in(modules):  # unless a config chooses by it too
        asked -= logged.difference(*(_words(file) for file in files.values() if file not in modules))
    return sorted(it for it in asked if not (OF_A_COMPUTER.search(it) or OF_A_PROCESS.search(it)))


def freeze_variables(frozen: Frozen, store: Path, read: Mapping[str, Mapping[str, bool]]) -> None:
    frozen.variables, frozen.asked, frozen.values = {}, {}, {}
    for place in frozen.plugins.values():
        files = {each: store / frozen.files[each] for each in frozen.used_by(place) & frozen.files.keys()}
        frozen.variables |= values_in(file for each, file in files.items() if each.endswith(".py"))
        frozen.asked[place] = counted(read.get(place, {}), files)
        frozen.variables |= {name: value_of(name) for name in frozen.asked[place]}
    for name in frozen.variables:
        value = first_surroundings()[0].get(name)
        if value is None or held_below(frozen, value):
            frozen.values[name] = value


def held_below(frozen: Frozen, value: str) -> list[str]:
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
    places = used.union(*frozen.named.values()).intersection(held_below(frozen, path))
    found = sorted(f"{it.removeprefix(os.path.normpath(path))}:{frozen.files[it]}" for it in places)
    return blake3(os.fsencode("\0".join(found))).hexdigest() if found else frozen.variables[name]


def unlike_in_replays(frozen: Frozen) -> list[str]:
    """Those that differ here, and that a replay cannot get from the run."""
    return sorted(name for name in frozen.variables.keys() - frozen.values if has_changed(frozen, name))


def has_changed(frozen: Frozen, name: str) -> bool:
    """A path to held files has if it now leads to other contents, or only one of the two is set.

    So has one that was unset and now leads to any file, which the plug-in might read.
    """
    then, now = frozen.values.get(name) or "", first_surroundings()[0].get(name)
    if (then and not now) or (now and not then and held_below(frozen, now)):
        return True
    if now and frozen.values.get(name, "") is None and not USUAL_PLACES.match(name) and _has_contents(now):
        return True
    return value_of(name) != frozen.variables[name] or any(
        digest_of(f"{now}{each.removeprefix(os.path.normpath(then))}") not in (frozen.files[each], None)
        for each in (held_below(frozen, then) if now else ())
    )


def _has_contents(path: str) -> bool:
    with suppress(OSError):
        return Path(path).is_file() or any(Path(path).iterdir())
    return False


def words_in(files: Mapping[str, Path]) -> set[str]:
    """Of the code and the settings among them, by their places."""
    return {word for each, file in files.items() if each.endswith(OF_SETTINGS) for word in _words(file)}


def _words(file: Path) -> list[str]:
    with file.open("rb") as opened:
        return re.findall(r"\w+", opened.read(MAX_TEXT_BYTES).decode(errors="replace"))
