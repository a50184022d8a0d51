"""A submission: one or more specs, with the files that they name.

Plug-ins always travel with it, and so do data files named by a relative path. A data file named by an
absolute path is read from the keepers' own disks. A packed file is named by its place in the
submission, so no name that a user chose can lead out of the folder that it is unpacked into.
"""

from collections.abc import Iterator, Sequence
from itertools import islice
from pathlib import Path
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct

from turncoat.defenses.tables import stage_tables
from turncoat.spec import Spec, SpecError, spec_to_dict
from turncoat.spec.load import without_later_defaults
from turncoat.spec.schema import TASK_TABLES
from turncoat.system.pins import NOT_SUBMITTED, Submitted

FORMAT = 1
MAX_BYTES = 256 << 20  # as sent, with its files in base64
CHECK_S = 300.0  # for which a node that checks a submission may be silent
MAX_JOBS = 1000
MAX_FILES = 1000
MAX_NAME_BYTES = 255
MAX_PATH_PARTS = 16
READ_FILE = "read-by-plugins.msgpack"  # the one file that a node adds, after its check


class Submission(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format: int
    specs: Annotated[list[dict[str, Any]], Meta(min_length=1, max_length=MAX_JOBS)]
    files: Annotated[dict[str, bytes], Meta(max_length=MAX_FILES + 1)] = {}
    machines: Annotated[int, Meta(ge=1)] | msgspec.UnsetType = msgspec.UNSET  # for each job
    folders: Annotated[list[str], Meta(max_length=MAX_FILES)] | msgspec.UnsetType = (
        msgspec.UNSET
    )  # empty ones


def pack(specs: Sequence[Spec], base: Path, machines: int | None = None) -> bytes:
    """The body of a request that submits specs whose files lie relative to `base`."""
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
    found = dict(islice(entries, MAX_FILES + 1))
    files = {name: path for name, path in found.items() if path.is_file()}
    if len(found) > MAX_FILES or sum(file.stat().st_size for file in files.values()) > MAX_BYTES * 3 // 4:
        raise SpecError(
            "data",
            f"a submission carries at most {MAX_FILES} files and {MAX_BYTES * 3 // 4 >> 20} MiB. "
            "Put larger data on the keepers' disks, and name it by an absolute path.",
        )
    contents = {name: file.read_bytes() for name, file in files.items()}
    return msgspec.json.encode(
        Submission(
            format=FORMAT,
            specs=tables,
            files=contents,
            machines=msgspec.UNSET if machines is None else machines,
            folders=[name for name in found if name not in files] or msgspec.UNSET,
        )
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


def add_read(package: Path, read: Submitted) -> None:
    submission = msgspec.json.decode(package.read_bytes(), type=Submission)
    submission.files[READ_FILE] = msgspec.msgpack.encode(read)
    package.write_bytes(msgspec.json.encode(submission))


def read_in(base: Path) -> Submitted:
    """Of a submission that was unpacked there."""
    file = base / READ_FILE
    return msgspec.msgpack.decode(file.read_bytes(), type=Submitted) if file.exists() else NOT_SUBMITTED


def _is_plain_name(part: str) -> bool:
    return part not in ("", ".", "..") and "\0" not in part and len(part.encode()) <= MAX_NAME_BYTES


def file_settings(spec: dict[str, Any]) -> Iterator[tuple[dict[str, Any], str]]:
    """Each table and key of a spec, as `spec_to_dict` gives it, whose value names a file to carry."""
    for table in (
        *(spec[name] for name in TASK_TABLES if name in spec),
        spec["defense"],
        *stage_tables(spec["defense"]),
        *spec["attack"],
    ):
        if isinstance(table.get("file"), str):
            yield table, "file"
    for key, value in spec["data"].items():
        if key.lower() == "path" and isinstance(value, str) and not Path(value).is_absolute():
            yield spec["data"], key
