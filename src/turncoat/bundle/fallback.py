"""The copy of a finished run that takes its place again if its extension fails.

An extension thins the files that the run ended with, so cutting its steps off would not give that run back.
The failed extension moves to a folder of its own. That takes only renames, which the next command completes
after a crash.
"""

import os
import re
import shutil
from contextlib import suppress
from itertools import count
from pathlib import Path

from turncoat.ledger.cluster import FILE_NAME as CLUSTER_FILE
from turncoat.protocol.manifest import EXTENSIONS_FILE
from turncoat.results.events import FILE_NAME as EVENTS_FILE
from turncoat.results.files import BUNDLE, METRICS_FILE, STATUS_FILE, STEPS_FILE, SUMMARY_FILE
from turncoat.spec import SpecError
from turncoat.system.files import PARTIAL_SUFFIX, make_folder, remove_folder, sync, sync_tree

FALLBACK = ".before-extension"
FAILED = "failed-extension"
OUTGOING, INCOMING = ".extension-out", ".extension-in"
# In the order in which they leave. The bundle stays, so that the folder is a run's at every moment.
SWAPPED = (
    SUMMARY_FILE,
    STATUS_FILE,
    EVENTS_FILE,
    METRICS_FILE,
    STEPS_FILE,
    "machines",
    CLUSTER_FILE,
    f"{BUNDLE}/{EXTENSIONS_FILE}",
)
NEVER_WRITTEN_OVER = re.compile(rf"(.*/)?{BUNDLE}/.*|.*/steps/.*\.(record|lab|input)\.\w+")


def keep_fallback(out: Path) -> None:
    def copy(source: Path) -> None:
        target = draft / (name := source.relative_to(out))
        if source.is_symlink() and BUNDLE in name.parts:  # behind any other link the extension writes too
            target.symlink_to(_text_anywhere(source, out / BUNDLE))
        elif source.is_dir():
            target.mkdir()
            for each in source.iterdir():
                copy(each)
            shutil.copymode(source, target)
        elif source.is_file():
            with suppress(OSError):  # not every file system has links
                if NEVER_WRITTEN_OVER.fullmatch(str(name)):
                    os.link(source, target)
            if not target.exists():
                shutil.copy2(source, target)

    drop_fallback(out)
    try:
        (draft := out / (FALLBACK + PARTIAL_SUFFIX)).mkdir()
        for name in BUNDLE, *SWAPPED:
            copy(out / name)
        sync_tree(draft)
    except OSError as error:
        drop_fallback(out)
        raise SpecError(
            "--out", f"an extension first copies the finished run, which failed: {error}."
        ) from error
    draft.rename(out / FALLBACK)
    sync(out)


def drop_fallback(out: Path) -> None:
    remove_folder(out / FALLBACK)


def fall_back(out: Path) -> Path:
    """Returns the folder that the extension has moved to."""
    make_folder(out / OUTGOING)
    failed = _free_name(out)
    complete_falling_back(out)
    return failed


def complete_falling_back(out: Path) -> None:
    if (out / OUTGOING).exists() and (out / FALLBACK).exists():
        make_folder(out / OUTGOING / BUNDLE)
        for name in SWAPPED:
            _anchor_links(out / name)
            _move(out / name, out / OUTGOING / name)
        _move(out / FALLBACK, out / INCOMING)
    if (out / INCOMING).exists():
        if (out / OUTGOING).exists():
            for name in reversed(SWAPPED):
                _move(out / INCOMING / name, out / name)
            _move(out / OUTGOING, out / INCOMING / OUTGOING)
        for name in reversed(SWAPPED):  # beside the copy of the bundle
            _move(out / INCOMING / OUTGOING / name, out / INCOMING / name)
        remove_folder(out / INCOMING / OUTGOING)
        _move(out / INCOMING, _free_name(out))


def _text_anywhere(link: Path, moved: Path) -> Path:
    """With which it leads to the same file wherever `moved` lies, which is that link or a folder above."""
    text = link.readlink()
    stays_inside = link != moved and Path(os.path.normpath(link.parent / text)).is_relative_to(moved)
    return text if stays_inside or text.is_absolute() else link.resolve()


def _anchor_links(moved: Path) -> None:
    for link in [moved] if moved.is_symlink() else [*filter(Path.is_symlink, moved.rglob("*"))]:
        if link.exists() and (text := _text_anywhere(link, moved)) != link.readlink():
            (draft := link.with_name(f".{link.name}{PARTIAL_SUFFIX}")).unlink(missing_ok=True)
            draft.symlink_to(text)
            _move(draft, link)


def _free_name(out: Path) -> Path:
    return next(path for number in count(1) if not (path := out / f"{FAILED}-{number}").exists())


def _move(source: Path, target: Path) -> None:
    if source.exists():
        source.rename(target)
        sync(target.parent)
        sync(source.parent)
