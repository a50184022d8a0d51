"""The environment variables that plug-ins read. Nothing is kept of a secret.

Runs are shared, so one has a value itself only if its hash or the run's index would give that away too.
"""

import os
import re
from collections.abc import Iterable, Mapping
from pathlib import Path

from blake3 import blake3

from turncoat.bundle.named_variables import OF_A_TASK, named_in
from turncoat.spec.frozen.index import Frozen, digest_of
from turncoat.system.plugin_process import first_surroundings

OF_A_COMPUTER = re.compile(
    r"LOGNAME|^LANG$|^LC_|^TERM$|^TZ$|CUDA|THREADS|SECRET|PASSW|API_TOKEN"
    r"|(?<!^G)(?<!_G)HOST|(USER(NAME)?|TOKEN|(?<!TU)KEYS?)(?![A-Z])"
)
# A scheduler sets the first anew for each command, and Turncoat sets the others for its own processes.
OF_A_PROCESS = re.compile(
    r"JOB_?ID|RESTART_COUNT|CPUS_PER_TASK|NODE_?(NAME|LIST)|PATH$|VISIBLE_DEVICES"
    r"|^(TURNCOAT_|PYTHON|LD_|MALLOC_|GLIBC_|ATEN_|ONEDNN_|MKL_|NPY_|OPENBLAS_|HF_)"
)
GUESSABLE, MAY_BE_PRIVATE = (
    re.compile(r"[\w.,+-]{0,8}|[\d.e+-]{,14}", re.ASCII),
    re.compile(r"PASS|PW|PIN|AUTH|CRED"),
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
    return "" if value is None or value.startswith("/") else blake3(os.fsencode(value)).hexdigest()


def freeze_variables(frozen: Frozen, store: Path, read: Mapping[str, Mapping[str, bool]]) -> None:
    """`read` has, by plug-in, the names that a check saw read, and whether by its own code.

    Libraries read many unasked, so theirs count only if one of the plug-in's files has the name.
    """
    frozen.variables, frozen.asked, frozen.values = {}, {}, {}
    for place in frozen.plugins.values():
        files = {each: store / frozen.files[each] for each in frozen.used_by(place) & frozen.files.keys()}
        frozen.variables |= values_in(file for each, file in files.items() if each.endswith(".py"))
        texts = (file for each, file in files.items() if each.endswith(OF_SETTINGS))
        words = {word for file in texts for word in _words(file)}
        asked = (name for name, is_own in read.get(place, {}).items() if is_own or name in words)
        frozen.asked[place] = sorted(
            it
            for it in asked
            if not (OF_A_COMPUTER.search(it) or OF_A_PROCESS.search(it) or OF_A_TASK.match(it))
        )
        frozen.variables |= {name: value_of(name) for name in frozen.asked[place]}
    for name in (each for each in frozen.variables if not MAY_BE_PRIVATE.search(each)):
        value = first_surroundings()[0].get(name)
        if value is None or GUESSABLE.fullmatch(value) or held_below(frozen, value):
            frozen.values[name] = value


def held_below(frozen: Frozen, value: str) -> list[str]:
    """The files to which an absolute path leads. One above the project, such as `HOME`, means none."""
    start = f"{os.path.normpath(value).rstrip('/')}/"
    return (
        []
        if f"{frozen.folder}/".startswith(start)
        else [it for it in frozen.files if f"{it}/".startswith(start)]
    )


def has_changed(frozen: Frozen, name: str) -> bool:
    """A path to held files has if it now leads to other contents."""
    then, now = frozen.values.get(name) or "", first_surroundings()[0].get(name)
    return value_of(name) != frozen.variables[name] or any(
        digest_of(f"{now}{each.removeprefix(os.path.normpath(then))}") not in (frozen.files[each], None)
        for each in (held_below(frozen, then) if now else ())
    )


def _words(file: Path) -> list[str]:
    with file.open("rb") as opened:
        return re.findall(r"\w+", opened.read(MAX_TEXT_BYTES).decode(errors="replace"))
