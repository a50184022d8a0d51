"""A submission: one or more specs, with the files that they name.

Plug-ins travel in their frozen folder, and so do data files named by a relative path. One named by an
absolute path is read from the keepers' own disks. A packed file is named by its place in the
submission, so no name that a user chose can lead out of the folder that it is unpacked into.
"""

import operator
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import Annotated, Any

import msgspec
from blake3 import blake3
from msgspec import Meta, Struct
from msgspec.structs import replace

from turncoat.bundle.watching import UPLOADED
from turncoat.defenses.tables import stage_tables
from turncoat.queue.snapshot import files_of, leave_hubs_out, take_snapshot
from turncoat.spec import Spec, SpecError, spec_to_dict
from turncoat.spec.frozen.index import Frozen, encode_index
from turncoat.spec.load import without_later_defaults
from turncoat.spec.schema import TASK_TABLES
from turncoat.training.likeness import Likeness

FORMAT = 1
MAX_BYTES = 256 << 20  # as sent, with its files in base64
CHECK_S = 300.0  # for which a node that checks a submission may be silent
MAX_JOBS = 1000
MAX_FILES = 1000
MAX_NAME_BYTES = 255
MAX_PATH_PARTS = 16
FILLED_IN = {"name", "seed", "model", "data", "optimizer", "audit", "exchange", "storage", "attack", "fault"}
CHECKED_FILE = "checked.json"  # the one file that a node adds: the hash of each spec's examples


class Trial(Struct, frozen=True, kw_only=True):
    """What the author's computer made of the task that some of the specs have."""

    specs: list[int]  # their places
    likeness: Likeness
    read: list[str]  # by the plug-ins, to say why a node's differs


class Submission(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format: int
    specs: Annotated[list[dict[str, Any]], Meta(min_length=1, max_length=MAX_JOBS)]
    files: Annotated[dict[str, bytes], Meta(max_length=MAX_FILES + 1)] = {}
    machines: Annotated[int, Meta(ge=1)] | msgspec.UnsetType = msgspec.UNSET  # for each job
    folders: Annotated[list[str], Meta(max_length=MAX_FILES)] | msgspec.UnsetType = (
        msgspec.UNSET
    )  # empty ones
    trials: Annotated[list[Trial], Meta(max_length=MAX_JOBS)] | msgspec.UnsetType = msgspec.UNSET

    def check_its_client(self) -> None:
        """Turncoat's client fills in every table. Up to 0.6.0 it sent no `trials`, and misread some specs."""
        if self.trials is msgspec.UNSET and self.specs[0].keys() >= FILLED_IN:
            advice = 'Upgrade Turncoat where you submit. A program of your own adds "trials": [].'
            raise SpecError("submission", f"is from a client of 0.6.0 or before. {advice}")

    def trial_of(self, at: int) -> Trial | None:
        return next((trial for trial in self.trials or () if at in trial.specs), None)


def pack(
    specs: Sequence[Spec],
    base: Path,
    machines: int | None = None,
    seen: Frozen | None = None,
    trials: Sequence[Trial] = (),
) -> bytes:
    """The body of a request that submits specs whose files lie relative to `base`.

    `seen` has what a check here saw each plug-in read.
    """
    tables = [without_later_defaults(spec_to_dict(spec)) for spec in specs]
    names: dict[Path, str] = {}
    for spec in tables:
        for table, key in file_settings(spec):
            path = base / Path(table[key]).expanduser()
            if not path.exists():
                raise SpecError("data.path", f"{path} does not exist.")
            table[key] = names.setdefault(
                path, f"files/{len(names)}/{path.name if _is_plain_name(path.name) else 'data'}"
            )
    entries = (entry for path, name in names.items() for entry in _walk(path, name))
    found, frozen = dict(islice(entries, MAX_FILES + 1)), take_snapshot(specs, base, seen)
    if frozen and not _fits([*found.values(), *files_of(frozen).values()], MAX_FILES - 1):
        leave_hubs_out(frozen)
    held = files_of(frozen) if frozen else {}
    if not _fits(paths := [*found.values(), *held.values()], MAX_FILES - bool(frozen)):
        raise SpecError(
            "files" if frozen and (frozen.named or seen) else "data",
            f"a submission carries at most {MAX_FILES} files and {MAX_BYTES * 3 // 4 >> 20} MiB. "
            "Put larger data on the keepers' disks, and name it by an absolute path. "
            f"The largest file is {max(paths, key=lambda path: path.stat().st_size * path.is_file())}.",
        )
    contents = {name: path.read_bytes() for name, path in found.items() if path.is_file()}
    if frozen:
        for place, path in held.items():  # each is read once, since it may be growing
            frozen.files[place] = blake3(data := path.read_bytes()).hexdigest()
            contents[f"{UPLOADED}/{frozen.files[place]}"] = data
        frozen.plugins, frozen.data = (
            {names[base / Path(name).expanduser()]: place for name, place in places.items()}
            for places in (frozen.plugins, frozen.data)
        )
        name, index = encode_index(frozen)
        contents[f"{UPLOADED}/{name}"] = index
    return msgspec.json.encode(
        Submission(
            format=FORMAT,
            specs=tables,
            files=contents,
            machines=msgspec.UNSET if machines is None else operator.index(machines),
            folders=[name for name in found if name not in contents] or msgspec.UNSET,
            trials=list(trials),
        )
    )


def _fits(paths: list[Path], count: int) -> bool:
    return (
        len(paths) <= count and sum(it.stat().st_size for it in paths if it.is_file()) <= MAX_BYTES * 3 // 4
    )


def _walk(path: Path, name: str, above: tuple[Path, ...] = ()) -> Iterator[tuple[str, Path]]:
    """Each file and empty folder that a reader would find there, through links too, with its name."""
    if path.is_file():
        yield name, path
    elif not path.is_dir():
        raise SpecError("data.path", f"{path} is a broken link, or neither a file nor a folder.")
    elif (real := path.resolve()) in above:
        raise SpecError("data.path", f"{path} is a link to a folder that it lies in.")
    elif entries := sorted(path.iterdir()):
        for entry in entries:
            yield from _walk(entry, f"{name}/{entry.name}", (*above, real))
    else:
        yield name, path


def unpack(package: Path, base: Path) -> Submission:
    """Write a submission's files into the empty folder `base`."""
    try:
        submission = msgspec.json.decode(package.read_bytes(), type=Submission)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise SpecError("submission", f"cannot be read: {error}.") from error
    if submission.format != FORMAT:
        raise SpecError("submission", f"has format {submission.format}, and this cluster reads {FORMAT}.")
    for name, data in [*submission.files.items(), *((name, None) for name in submission.folders or ())]:
        parts = name.split("/")
        if len(parts) > MAX_PATH_PARTS or not all(map(_is_plain_name, parts)):
            raise SpecError("files", f"accepts relative paths that stay inside the submission, not {name!r}.")
        try:
            (base / name).parent.mkdir(parents=True, exist_ok=True)
            if data is None:
                (base / name).mkdir(exist_ok=True)
            else:
                (base / name).write_bytes(data)
        except (FileExistsError, NotADirectoryError, IsADirectoryError) as error:
            raise SpecError("files", f"has a file and a folder of one name, in {name!r}.") from error
    return submission


def identity(body: bytes, with_helpers: bool = True) -> str:
    """Its hash, without what merely lay beside its plug-ins or was found by a check."""
    with suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError, StopIteration):
        submission = msgspec.json.decode(body, type=Submission)
        if submission.trials is not msgspec.UNSET:
            body = msgspec.json.encode(submission := replace(submission, trials=msgspec.UNSET))
        stored = {
            name: submission.files.pop(name)
            for name in [*submission.files]
            if name.startswith(f"{UPLOADED}/")
        }
        frozen = index_in(stored)
        places = set[str]().union(*frozen.named.values(), *frozen.imported.values()) - {*frozen.imported}
        hashes = "".join(frozen.files.get(place, "") for place in sorted(places)) if with_helpers else ""
        return blake3(msgspec.json.encode(submission) + hashes.encode()).hexdigest()
    return blake3(body).hexdigest()


def index_in(files: Mapping[str, bytes]) -> Frozen:
    """Raises StopIteration if there is none."""
    name = next(name for name in files if name.startswith(f"{UPLOADED}/") and name.endswith(".json"))
    return msgspec.json.decode(files[name], type=Frozen)


def earlier_identity(body: bytes) -> str:
    """What it had up to 0.5.0, which wrote another default encoding and sent only the plug-ins themselves."""
    return identity(body.replace(b'"encoding":"auto"', b'"encoding":"int8"'), with_helpers=False)


def add_examples(package: Path, hashes: list[str]) -> None:
    submission = msgspec.json.decode(package.read_bytes(), type=Submission)
    submission.files[CHECKED_FILE] = msgspec.json.encode(hashes)
    package.write_bytes(msgspec.json.encode(submission))


def _is_plain_name(part: str) -> bool:
    return part not in ("", ".", "..") and "\0" not in part and len(part.encode()) <= MAX_NAME_BYTES


def file_settings(spec: dict[str, Any]) -> Iterator[tuple[dict[str, Any], str]]:
    """Each table and key of a spec, as `spec_to_dict` gives it, whose value names a file to carry."""
    for table in (
        *(spec[name] for name in TASK_TABLES if name in spec),
        spec["defense"],
        *stage_tables(spec["defense"]),
        *spec["attack"],
        *spec.get("metric", ()),
    ):
        if isinstance(table.get("file"), str):
            yield table, "file"
    for key, value in spec["data"].items():
        if key.lower() == "path" and isinstance(value, str) and not Path(value).is_absolute():
            yield spec["data"], key
