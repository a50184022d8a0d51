"""The manifest fixes a run before its first step. Its hash is the start of the chain of records."""

from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from turncoat.protocol.statements import Hash, hash_of
from turncoat.spec.flaws import EDITION, as_of, is_sorted
from turncoat.spec.layout import FEW_STRIPES, Layout, Norm, layout_of
from turncoat.spec.schema import MAX_STEPS, Column, Spec
from turncoat.system.failures import carried

FORMAT = 1
FILE_NAME = "manifest.json"
SIMULATION = "simulation"  # its `run`, in place of a cluster's id
EXTENSIONS_FILE = "extensions.json"  # each larger `steps` that the run has been given since


@carried("turncoat")
class FormatError(ValueError):
    """Stored bytes are not what their format allows."""


class Manifest(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format: int = FORMAT
    run: str
    spec: Spec
    size: int  # parameters
    arithmetic: int  # the version of everything that decides a result's bits
    probe: Hash  # of a gradient that every machine must reproduce
    model: Hash  # of the initial model
    public_keys: list[Hash]
    files: dict[str, Hash]  # every other file of the bundle
    conventions: dict[str, str] = {}  # which definition is used where the field disagrees
    made_with: str = ""  # PyTorch's version and the processor, from release 0.4.0 on
    most_stripes: int = FEW_STRIPES
    edition: int = 0  # how many flaws its release had mended
    trunk: str = ""  # which experiment a branch's origin is
    trunk_meaning: str = ""  # that with its spec spelt in the plainest way, after release 0.6.0
    trunk_details: str = ""  # what that leaves out, after release 0.6.0
    trunk_mended: list[str] = []  # the flaws of 0.6.0 that its origins lack, and that could have changed them
    trunk_seeds: list[int] = []  # the `seeds` of that origin
    examples: str = ""  # which examples a data plug-in gives, whatever the run's seed
    names_encoding: bool = False  # whether its spec did, and not "auto". Unknown up to release 0.6.0
    statistics: int = 0  # the model's running ones
    norms: tuple[Norm, ...] = ()  # the layers that have them
    spread: float = 1.0  # as in `Timing`
    columns: list[Column] = []  # of its metrics
    planters: list[int] = []  # the attack tables that plant the backdoor that is scored, after release 0.8.0
    probes: dict[str, Hash] = {}  # of all else that a machine must reproduce (training/probes.py)

    @property
    def seeds(self) -> tuple[int, ...]:
        """What tells it from the other repeats of its experiment: a branch's origins count too."""
        return tuple(dict.fromkeys([*self.trunk_seeds, self.spec.seed]))

    @property
    def layout(self) -> Layout:
        return layout_of(self.spec, self.size, self.most_stripes, self.statistics, self.norms)

    def encode(self) -> bytes:
        """Sorted, but for the spec's tables that name a plug-in, which gets its settings as written."""
        tables = msgspec.to_builtins(self, order="sorted")
        for name, table in msgspec.to_builtins(self.spec).items():
            if _names_file(table) and not is_sorted(self.spec, name):
                tables["spec"][name] = table
        return msgspec.json.format(msgspec.json.encode(tables)) + b"\n"


def _names_file(table: object) -> bool:
    if isinstance(table, dict):
        return bool(table.get("file")) or any(map(_names_file, table.values()))
    return isinstance(table, list | tuple) and any(map(_names_file, table))


_held: dict[Path, tuple[Manifest, bytes]] = {}


def hold_manifest(bundle: Path, as_read: tuple[Manifest, bytes]) -> None:
    """For a process that was handed it, and so need not trust its disk."""
    _held[bundle] = as_read


def read_manifest(bundle: Path) -> tuple[Manifest, bytes]:
    """A bundle's manifest, with the steps of its last extension, and the genesis hash of its exact bytes."""
    if bundle in _held:
        return _held[bundle]
    manifest, data = _read(bundle)
    spec = replace(manifest.spec, steps=_ends(manifest, bundle)[-1])
    return replace(manifest, spec=spec), hash_of(data)


def flaws_in(bundle: Path) -> list[str]:
    """None if it has no sound manifest, which whoever needs one will report."""
    try:
        return read_manifest(bundle)[0].spec.flaws
    except (OSError, FormatError):
        return []


def _read(bundle: Path) -> tuple[Manifest, bytes]:
    data = (bundle / FILE_NAME).read_bytes()
    try:
        manifest = msgspec.json.decode(data, type=Manifest)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise FormatError(f"{bundle / FILE_NAME} is not a manifest: {error}") from error
    if manifest.format != FORMAT:
        raise FormatError(f"the run has format {manifest.format}, and this release reads format {FORMAT}")
    if manifest.edition > EDITION:
        raise FormatError(f"the run has edition {manifest.edition}, and this release reads up to {EDITION}")
    return replace(manifest, spec=as_of(manifest.edition, manifest.spec)), data


def planned_ends(bundle: Path) -> list[int]:
    """The `steps` that the run began with, and those of each extension."""
    return _ends(_read(bundle)[0], bundle)


def _ends(manifest: Manifest, bundle: Path) -> list[int]:
    path, ends = bundle / EXTENSIONS_FILE, [manifest.spec.steps]
    try:
        ends += msgspec.json.decode(path.read_bytes(), type=list[int]) if path.exists() else []
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise FormatError(f"{path} is damaged: {error}") from error
    if ends != sorted(set(ends)) or ends[-1] > MAX_STEPS:
        raise FormatError(f"{path} is damaged: its steps do not rise")
    return ends
