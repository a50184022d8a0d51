"""Up to 0.4.0 a plug-in that flushed subnormal numbers did so for all code in the processes that loaded it.

A run of such a release keeps those bits. Its description lacks `contains_floats`.
"""

from pathlib import Path

from turncoat.defenses import plugin_files_of
from turncoat.plugins.process import plugin_at
from turncoat.spec import Spec
from turncoat.system.floats import read_floats
from turncoat.training.stored import read_description


def floats_of_workers(spec: Spec, bundle: Path, *others: str | None) -> bytes:
    """The mode that the defense left in them, or any of the `others`."""
    if read_description(bundle).contains_floats:
        return b""
    files = filter(None, [*plugin_files_of(spec.defense).values(), *others])
    return next(filter(None, (plugin_at(bundle / file).fact(read_floats) for file in files)), b"")
