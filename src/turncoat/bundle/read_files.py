"""Pins the files that a new bundle's plug-ins read, import or name, and says which of a run's have changed.

One that is only named is pinned so that every machine has it. That binds nobody until it is read.
"""

import ast
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from pathlib import Path
from typing import NamedTuple

from turncoat.spec.plugins import files_given, give_files, module_of, plugin_errors
from turncoat.system.pins import ABSENT, FOLDER, IMPORT, INDEX, NAMING, Pins, Submitted, digest_of
from turncoat.system.read_files import (
    ReadFiles,
    imported,
    name_of,
    pinning_imports,
    read_by_early_imports,
    what_became_of,
)
from turncoat.training.forked import in_fork

MAX_NAMED = 4


class Plugin(NamedTuple):
    table: str
    path: Path
    settings: object


@contextmanager
def storing_reads(bundle: Path, plugins: Sequence[Plugin], submitted: Submitted) -> Iterator[None]:
    """For the block that tries a new bundle's `plugins`."""
    if not plugins:
        yield
        return
    (folder := bundle / FOLDER).mkdir()
    (folder / INDEX).touch()
    files = ReadFiles(bundle, Pins([folder], folder), submitted=submitted)
    with files_given(bundle, files), pinning_imports(files):
        yield
        for plugin in plugins:
            in_fork(plugin_errors()(partial(_pin_the_rest, files, [plugin])))
        files.pins.noted_in = None


@contextmanager
def noting_reads(base: Path, plugins: Sequence[Plugin]) -> Iterator[Pins]:
    """For the block that checks the `plugins` of a submission, which lies in `base`."""
    folder = Path(tempfile.mkdtemp(dir=base))
    (folder / INDEX).touch()
    files = ReadFiles(folder, Pins([folder], folder))
    for plugin in plugins:
        give_files(plugin.path, files, plugin.table)
    with pinning_imports(files):
        yield files.pins
    for plugin in plugins:
        in_fork(partial(_pin_the_rest, files, [plugin]))
    files.pins.catch_up()


def _pin_the_rest(files: ReadFiles, plugins: Sequence[Plugin]) -> None:
    constants = {path: _constants(path) for path in dict.fromkeys(plugin.path for plugin in plugins)}
    modules = [sys.modules.get(name) for name in sorted(imported) if not name.startswith("turncoat_plugin_")]
    sources = [getattr(module, "__dict__", {}).get("__file__") for module in modules]
    for name in _names([sources, read_by_early_imports()]):
        files.reads(name, IMPORT)
    for table, path, settings in plugins:
        for name in _names([constants[path], settings]):
            files.reads(name, table + NAMING)


def as_a_replay(bundle: Path) -> AbstractContextManager[None]:
    """For a block whose results are compared with the run's, so that no change to a file need stop it."""
    pins = Pins.of(bundle)
    return files_given(bundle, ReadFiles(bundle, pins, insists=False) if pins.first else None)


def changed_read(bundle: Path) -> str | None:
    """One of the files that now has other contents: where this command would look, or else where it was."""
    pins = sorted(Pins.of(bundle).read(), key=lambda pin: pin.place)
    for pin in pins:
        place = str(Path(pin.name).absolute()) if digest_of(pin.name) else pin.place
        if digest_of(place) not in (pin.digest, None):
            return place
    return None


def changed_for_model(bundle: Path) -> str | None:
    """What has become of a file on which the model's code may depend, if this command would read another."""
    pins = Pins.of(bundle)
    readers = (names for reader, names in pins.read_by.items() if reader.startswith("model "))
    names = set[str]().union(*readers)
    changed = (
        pin for pin in pins.read() if pin.name in names and digest_of(pin.name) not in (pin.digest, None)
    )
    return next((what_became_of(pin, pins) for pin in changed), None)


def read_problems(bundle: Path) -> list[str]:
    """What may be why a replay gives other results."""
    pins = Pins.of(bundle)
    others = [pin for pin in pins.read() if (digest_of(pin.name) or ABSENT) != pin.digest]
    return [what_became_of(pin, pins) for pin in others[:MAX_NAMED]]


def contents_read(bundle: Path) -> dict[str, str]:
    return {pin.name: pin.digest for pin in Pins.of(bundle).read()}


def contents_by_table(bundle: Path) -> dict[str, set[str]]:
    """Their last names and hashes, by the table whose plug-in read or named them. Code has no table."""
    pins, found = Pins.of(bundle), defaultdict[str, set[str]](set)
    digests = {pin.name: f"{Path(pin.name).name}:{pin.digest}" for pin in pins.read()}
    for reader, names in pins.read_by.items():
        found[reader.partition(" ")[0]] |= {digests[name] for name in names & digests.keys()}
    return found


def _constants(path: Path) -> list[object]:
    texts = [node.value for node in ast.walk(ast.parse(path.read_bytes())) if isinstance(node, ast.Constant)]
    named = (value for name, value in vars(module_of(path)).items() if not name.startswith("__"))
    return [*texts, *(value for value in named if isinstance(value, str | Path))]


def _names(value: object) -> Iterator[str]:
    if isinstance(value, str | Path) and Path(value).is_absolute():
        yield name_of(value)
    elif isinstance(value, dict | list | tuple):
        for each in value.values() if isinstance(value, dict) else value:
            yield from _names(each)
