"""What a sweep's folder holds beside its runs, and who may write there.

A whole sweep locks the folder while it runs. Shards share it, so each locks it only to edit the list of
planned runs, and holds a lock of its own that keeps a whole sweep out.
"""

import filecmp
import platform
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from importlib.metadata import distributions
from pathlib import Path
from typing import Any, NamedTuple

from blake3 import blake3
from msgspec.structs import replace

from turncoat.bundle.planned import PLANNED_FILE, Planned, read_planned, write_planned
from turncoat.protocol.manifest import FormatError, read_manifest
from turncoat.results.files import BUNDLE
from turncoat.spec.sweep import Cell
from turncoat.spec.toml_text import toml_text
from turncoat.system.files import PARTIAL_SUFFIX, FolderBusy, is_locked, lock_folder, write_atomically

RUNS = "runs"
SPEC_FILE = "planned.toml"
LIBRARIES_FILE = "libraries-{}.txt"
SHARD_LOCK = ".shard-{}"
SHARD_PATIENCE_S = 60.0  # for the other shards' edits
MIN_SHARED_BYTES = 1 << 20


class Shard(NamedTuple):
    first: int
    every: int

    def of(self, cells: Sequence[Cell]) -> Sequence[Cell]:
        return cells[self.first :: self.every]


def folder_of(cell: Cell, out: Path) -> Path:
    return out / RUNS / cell.key


def as_begun(cells: Iterable[Cell], out: Path) -> list[Cell]:
    """A cell keeps the name under which an earlier release began its run."""
    return [it.former if it.former and (folder_of(it.former, out) / BUNDLE).exists() else it for it in cells]


def refuse_if_in_use(out: Path) -> None:
    if out.exists():
        with SweepFolder(out, None).held():
            pass


class SweepFolder:
    def __init__(self, out: Path, shard: Shard | None) -> None:
        self._out, self._shard = out, shard

    @contextmanager
    def held(self) -> Iterator[None]:
        if self._shard:
            (own := self._out / SHARD_LOCK.format("-of-".join(map(str, self._shard)))).mkdir(exist_ok=True)
            with lock_folder(own):
                yield
            return
        with lock_folder(self._out):
            if any(map(is_locked, self._out.glob(SHARD_LOCK.format("*")))):
                raise FolderBusy(f"{self._out} is in use by a shard. Try again when all have ended.")
            yield

    def describe(self, planned: Sequence[Planned], own: set[str], tables: Mapping[str, Any] | None) -> None:
        """List the sweep's cells and its spec. What other shards have said of their cells stays."""
        with self._editing():
            said = {each.folder: each for each in self._listed(self._out) if each.folder not in own}
            self._keep_earlier_cells({Path(each.folder).name for each in planned})
            write_planned(self._out, [said.get(each.folder, each) for each in planned])
            (self._out / SPEC_FILE).unlink(missing_ok=True)
            with suppress(TypeError):  # a None from Python. The list has each cell's spec all the same
                if tables is not None:
                    write_atomically(self._out / SPEC_FILE, toml_text(tables).encode())

    def note_libraries(self) -> None:
        """Each set of versions under which cells ran has a file, which pip can install."""
        versions = sorted({f"{each.name}=={each.version}" for each in distributions()}, key=str.lower)
        text = "\n".join([f"# Python {platform.python_version()}", *versions, ""]).encode()
        with self._editing():
            write_atomically(self._out / LIBRARIES_FILE.format(blake3(text).hexdigest(4)), text)

    def note_lack(self, folder: Path, state: str, reason: str) -> None:
        """Why a cell has left no run."""
        with self._editing():
            write_planned(
                self._out,
                [
                    replace(each, state=state, reason=reason) if self._out / each.folder == folder else each
                    for each in self._listed(self._out)
                ],
            )

    def _editing(self) -> ExitStack | nullcontext[None]:
        if not self._shard:
            return nullcontext()
        held, deadline = ExitStack(), time.monotonic() + SHARD_PATIENCE_S
        while True:
            try:
                held.enter_context(lock_folder(self._out))  # which itself waits a moment
                return held
            except FolderBusy:
                if time.monotonic() > deadline:
                    raise

    def _keep_earlier_cells(self, keys: set[str]) -> None:
        """List other sweeps' cells that never began beside the runs, for reports of the whole folder."""
        runs, lacking = self._out / RUNS, {}
        for each in (*self._listed(runs), *self._listed(self._out)):
            if (key := Path(each.folder).name) not in keys and not (runs / key / BUNDLE).exists():
                lacking[key] = replace(each, folder=key)
        if lacking:
            runs.mkdir(exist_ok=True)
            write_planned(runs, lacking.values())
        else:
            (runs / PLANNED_FILE).unlink(missing_ok=True)

    @staticmethod
    def _listed(folder: Path) -> list[Planned]:
        with suppress(FileNotFoundError, FormatError):
            return read_planned(folder / PLANNED_FILE)
        return []


def copies_in(bundles: Iterable[Path], originals: dict[bytes, Path]) -> Iterator[tuple[Path, Path]]:
    """Each large file that an earlier bundle has too, with that one. Bundles never change."""
    for bundle in bundles:
        for name, digest in read_manifest(bundle)[0].files.items():
            path = bundle / name
            original = originals.setdefault(digest, path)
            is_copy = path.stat().st_size >= MIN_SHARED_BYTES and not path.samefile(original)
            if is_copy and filecmp.cmp(path, original, shallow=False):
                yield path, original


def share_files(bundle: Path, originals: dict[bytes, Path]) -> None:
    with suppress(OSError, FormatError):  # no bundle, or no hard links here: it only costs disk
        for path, original in copies_in([bundle], originals):
            link = bundle.with_name(f".link{PARTIAL_SUFFIX}")
            link.unlink(missing_ok=True)
            link.hardlink_to(original)
            link.replace(path)
