"""Finds the files beside a defense or an attack that its text or settings name. No check makes its calls."""

import ast
import os
import re
from collections.abc import Iterator
from contextlib import suppress
from importlib.util import decode_source
from pathlib import Path

import msgspec

from turncoat.defenses import plugin_files_of
from turncoat.spec import Spec
from turncoat.spec.frozen.index import Frozen
from turncoat.spec.frozen.modules import imported_by

MAX_FILES, MAX_BYTES = 100, 16 << 20  # for each plug-in, the smallest first
WRITES = re.compile(r"""["'][wax][bt]?\+?["']|(save\w*|\.to_\w+|\.write_\w+|FileHandler)\(|filename=""")
READS = re.compile(r"(load\w*|read\w*|open|from_?(file|txt)|memmap)\(")
MAKES = re.compile(r"mkdir|makedirs|Writer|dump|touch|copy(2|file|tree)|shutil|rename|replace")


def hold_mentioned(frozen: Frozen, spec: Spec) -> None:
    """A file counts if each part of its path is mentioned, on a line that does not seem to write it.

    Not so below an absolute path that it may write: a log there would change, and so stop a resumption.
    """
    _keep_folders(frozen, spec)
    tables = [(file, spec.defense.settings) for file in plugin_files_of(spec.defense).values()]
    for file, settings in tables + [(table.file, table.settings) for table in spec.attack if table.file]:
        place = frozen.plugins[file]
        texts = strings_in(settings)
        texts += [text for module in frozen.imported[place] for text in _texts(module)]
        words = {part for text in texts for part in text.split("/")}
        lines = [line for module in frozen.imported[place] for line in _lines(module)]
        may_write = any(WRITES.search(line) or MAKES.search(line) for line in lines)
        lines += [f"{key} = {value!r}" for key, value in settings.items()]
        logs = (text for text in texts if text.startswith("/") and text.strip("/") and may_write)
        absolute = tuple(f"{text.rstrip('/')}/" for text in logs if not _is_only_read(text, lines))
        starts = [str(Path(place).parent), frozen.folder]
        found, room = [], MAX_BYTES
        for other in sorted(frozen.others.keys() - frozen.secrets, key=lambda it: (frozen.others[it], it)):
            paths = (other.removeprefix(f"{start}/").split("/") for start in starts)
            is_written = (
                other in frozen.written or frozen.is_output(other) or f"{other}/".startswith(absolute)
            )
            if any(map(words.issuperset, paths)) and not is_written:
                room -= frozen.others[other]
                found += [other] if room >= 0 and os.access(other, os.R_OK) else []
        frozen.seen[place] = sorted({*frozen.seen.get(place, ()), *imported_by(found[:MAX_FILES], starts)})


def _is_only_read(path: str, lines: list[str]) -> bool:
    """To judge by the lines that have it, or a name that was made from it."""
    marks, uses = [re.escape(path)], []
    for mark in marks:
        uses += (found := [line for line in lines if re.search(mark, line)])
        given = (re.match(r"\s*([\w.]+)\s*(:[^=]*)?=", line) for line in found if not READS.search(line))
        marks += {rf"\b{each[1].rpartition('.')[2]}\b" for each in given if each}.difference(marks)
    return any(map(READS.search, uses)) and not any(WRITES.search(it) or MAKES.search(it) for it in uses)


def _lines(module: str) -> list[str]:
    with suppress(OSError, SyntaxError, ValueError):  # loading it will tell
        return decode_source(Path(module).read_bytes()).split("\n")
    return []


def _keep_folders(frozen: Frozen, spec: Spec) -> None:
    """A library asks for a folder before it saves there, so a replay on another computer must find it too."""
    texts = strings_in(spec) + [
        text for each in frozen.imported.values() for it in each for text in _texts(it, True)
    ]
    for text in sorted({each for each in texts if each.startswith(("/", "~/")) and each.isprintable()}):
        with suppress(OSError, RuntimeError):
            path = Path("/", os.path.normpath(Path(text).expanduser()).lstrip("/"))
            if (folder := next(filter(Path.is_dir, (path, *path.parents)))).name:
                frozen.folders.setdefault(str(folder), "unlisted")


def strings_in(value: object) -> list[str]:
    return re.findall(r'"([^"]*)"', msgspec.json.encode(value).decode())


def _texts(module: str, with_written: bool = False) -> Iterator[str]:
    with suppress(OSError):  # loading it will tell
        yield from texts_of(Path(module).read_bytes(), with_written)


def texts_of(code: bytes, with_written: bool = False) -> Iterator[str]:
    with suppress(SyntaxError, ValueError, RecursionError):
        lines = (source := decode_source(code)).split("\n")
        writing = {number for number, line in enumerate(lines, 1) if WRITES.search(line) and not with_written}
        for node in ast.walk(ast.parse(source)):
            if isinstance(node, ast.Constant) and isinstance(node.value, str) and node.lineno not in writing:
                yield node.value
