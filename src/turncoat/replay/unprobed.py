"""Before a run without probes, as those up to 0.6.0 are, goes on on another kind of machine."""

from pathlib import Path

from turncoat.bundle.bundle import plugins_of_steps
from turncoat.defenses import make_defense
from turncoat.lab.roster import Roster
from turncoat.ledger.files.history import FolderHistory
from turncoat.process.clean_process import CannotReproduce, run_apart
from turncoat.protocol.manifest import Manifest
from turncoat.results.files import BUNDLE, METRICS_FILE, Metrics
from turncoat.spec import SpecError
from turncoat.system.files import salvage_lines
from turncoat.system.room import usable_cores
from turncoat.training.arithmetic import made_with
from turncoat.training.stored import read_description

LAST_STEPS = 20


def lacks_probes(manifest: Manifest, bundle: Path) -> bool:
    spec = manifest.spec
    return not manifest.probes and bool(
        plugins_of_steps(spec, bundle) or make_defense(spec, bundle).root_size
    )


def was_made_elsewhere(manifest: Manifest, bundle: Path) -> bool:
    """It loads PyTorch."""
    return manifest.made_with not in ("", made_with(read_description(bundle).gpu))


def refuse_other_bits(out: Path, manifest: Manifest) -> None:
    """Its first and last steps, and each attacker's last strike, stand in for the probes."""
    if lacks_probes(manifest, out / BUNDLE):
        try:
            run_apart(_recompute_some, out, manifest, flaws=manifest.spec.flaws)
        except CannotReproduce as error:
            raise SpecError("--out", f"this run cannot be resumed here: {error}.") from error


def _recompute_some(out: Path, manifest: Manifest) -> None:
    from turncoat.replay.engine import Engine  # loads PyTorch
    from turncoat.replay.plan import Goals
    from turncoat.replay.replayer import Replayer

    bundle, history = out / BUNDLE, FolderHistory(out)
    if was_made_elsewhere(manifest, bundle) and (head := history.head()[0]):
        lines = salvage_lines(out / METRICS_FILE, Metrics)[:head]
        strikes = {worker: line.step for line in lines for worker in line.struck}
        steps = {1, *strikes.values(), *range(1, head + 1)[-LAST_STEPS:]}
        with Engine(manifest, bundle, min(usable_cores(), manifest.spec.workers)) as engine:
            Replayer(engine, history, Roster(manifest.spec, bundle)).reach(Goals(steps=steps))
