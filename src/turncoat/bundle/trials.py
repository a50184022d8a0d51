"""Keeps the trials of model plug-ins, so that a run's bundle, a sweep's cells and later commands make none.

A trial is filed under what is known beforehand: the spec's task, the examples, the environment and the
processor. Its entry names every path that it read, sought, listed or imported, and counts only while all
of those are as they were (journal/checks-made-once.md). A refusal is never kept.
"""

import os
import stat
import sys
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

import msgspec
from blake3 import blake3
from msgspec.structs import replace
from platformdirs import user_state_path

from turncoat.bundle.loaded import is_shadow_used
from turncoat.bundle.names import known_names
from turncoat.bundle.watching import Watcher
from turncoat.spec.frozen.boundary import RUN_VARIABLE, STEPS_VARIABLE
from turncoat.spec.frozen.index import WATCH_VARIABLE
from turncoat.spec.load import KEYED_VARIABLE
from turncoat.spec.schema import DataSpec, Spec
from turncoat.spec.task import task_of
from turncoat.system import sandbox
from turncoat.system.files import write_atomically
from turncoat.system.scratch import temporary_root
from turncoat.training.arithmetic import made_with
from turncoat.training.trial import Trial

MOST_KEPT = 64  # of about a quarter of a megabyte each
OF_ONE_COMMAND = ("_", "PWD", "OLDPWD", "SHLVL", WATCH_VARIABLE, STEPS_VARIABLE, RUN_VARIABLE, KEYED_VARIABLE)


class _Entry(msgspec.Struct):
    trial: Trial
    places: list[str]
    listed: list[str]
    state: bytes
    files_bytes: int


def trials_of(spec: Spec, base: Path, watcher: Watcher | None) -> "KeptTrials | None":
    """None for a job, and inside another's watch, which must see all that is read."""
    if not (spec.model.file and watcher) or watcher.is_uploaded or sandbox.MARK in os.environ:
        return None
    return KeptTrials(spec, base, watcher)


class KeptTrials:
    def __init__(self, spec: Spec, base: Path, watcher: Watcher) -> None:
        self._watcher, self._file = watcher, base / str(spec.model.file)
        self.files_bytes = 0  # that a run would freeze, as a trial that was found knows
        self._folder = user_state_path("turncoat") / "trials"
        self._plugins = [watcher.frozen.plugins[file] for file in (spec.model.file, spec.loss.file) if file]
        variables = sorted(it for it in os.environb.items() if os.fsdecode(it[0]) not in OF_ONE_COMMAND)
        places = [*self._plugins, *watcher.sources(self._plugins), sys.executable]
        task = task_of(replace(spec, data=DataSpec(batch=spec.data.batch)))
        self._key = msgspec.msgpack.encode([task, [*map(os.fsencode, places)], variables, made_with()])

    def find(self, examples: bytes) -> Trial | None:
        with suppress(OSError, msgspec.DecodeError):
            entry = msgspec.msgpack.decode(self._path(examples).read_bytes(), type=_Entry)
            if not is_shadow_used() and entry.state == _state(entry.places, entry.listed):
                known_names[self._file, "build"] = entry.trial.settings
                self.files_bytes = entry.files_bytes
                return entry.trial
        return None

    def keep(self, examples: bytes, trial: Trial) -> None:
        """Not if a data plug-in has written files for it, or any file has changed since the watch began."""
        known_names[self._file, "build"] = trial.settings
        with suppress(OSError, UnicodeError):
            asked, listed = self._watcher.asked_by(self._plugins)
            copies = f"{temporary_root()}/"
            places = sorted(asked.union(each for each in trial.modules if not each.startswith(copies)))
            folders, files_bytes = sorted(listed.union(sys.path)), self._watcher.needed_bytes()
            entry = _Entry(replace(trial, modules=[]), places, folders, _state(places, folders), files_bytes)
            if is_shadow_used() or any(
                map(self._watcher.is_newer, [*filter(os.path.isfile, places), *listed])
            ):
                return
            self._folder.mkdir(0o700, parents=True, exist_ok=True)
            write_atomically(self._path(examples), msgspec.msgpack.encode(entry), durable=False)
            for old in sorted(self._folder.iterdir(), key=os.path.getmtime)[:-MOST_KEPT]:
                old.unlink()

    def _path(self, examples: bytes) -> Path:
        return self._folder / blake3(self._key + examples).hexdigest()


def _state(places: Collection[str], listed: Collection[str]) -> bytes:
    listings = [each.is_dir() and sorted(each.iterdir()) for each in map(Path, listed)]
    return blake3(ascii([*map(_stamp, places), *listings]).encode()).digest()


def _stamp(place: str) -> object:
    """No write leaves a file's time of change as it was."""
    with suppress(OSError):
        found = Path(place).stat()
        return stat.S_ISDIR(found.st_mode) or (found.st_ino, found.st_size, found.st_ctime_ns)
    return None
