"""The `bench` command."""

import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from turncoat.cli import flags
from turncoat.cli.display import ProgressDisplay, percent, plain
from turncoat.spec import read_toml, spec_from_dict

if TYPE_CHECKING:
    from turncoat.bench.timed_run import Figures


def register(app: typer.Typer) -> None:
    app.command()(bench)


def bench(
    spec_file: Annotated[
        Path | None,
        typer.Argument(metavar="[SPEC]", help="Default: 512 workers, 2M parameters, under attack."),
    ] = None,
    out: Annotated[
        Path | None,
        typer.Option(metavar="DIR", help="Keep the run here (default: a temporary folder in this one)."),
    ] = None,
    machines: flags.Machines = None,
    cores: flags.MachineCores = None,
    sets: flags.Sets = None,
    as_json: flags.AsJson = False,
) -> None:
    """Time a spec's steps on a local cluster, beside bare PyTorch gradients for the same workers."""
    from turncoat.bench import timed_run as bench

    base = spec_file.absolute().parent if spec_file else Path.cwd()
    spec = spec_from_dict(read_toml(spec_file) if spec_file else bench.HEADLINE, base, sets or ())
    with flags.stoppable("Stopped."), ExitStack() as stack:
        # Not in /tmp, which may be memory, where a sync costs nothing.
        out = out or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="bench-", dir=".")))
        shown = msgspec.structs.replace(spec, steps=bench.WARM_UP_STEPS + spec.steps)
        try:
            with ProgressDisplay(shown) as display:
                figures = bench.bench(spec, base, out, machines, flags.parse_cores(cores), display.show)
        except bench.NotTimed as error:
            print(plain(str(error)), file=sys.stderr)
            raise typer.Exit(flags.EXIT_FAILED) from None
    print(msgspec.json.encode(figures).decode() if as_json else figures_text(figures))


def figures_text(figures: "Figures") -> str:
    def listed(times_ms: dict[str, float]) -> str:
        return ", ".join(f"{name} {ms:.0f}" for name, ms in times_ms.items()) + " ms"

    rows = {
        "speed": f"{figures.steps_per_s:.2f} steps/s",
        "step time": f"median {figures.median_step_ms:.1f} ms, p99 {figures.p99_step_ms:.1f} ms",
        "floor": f"{figures.floor_ms:.1f} ms if no core waited, beside a sync of {figures.sync_ms:.1f}",
        "  by stage": listed(figures.roofline_ms),
        "ratio to floor": f"{figures.ratio_to_floor:.2f}",
        "bare gradients": f"median {figures.bare_step_ms:.1f} ms",
        "ratio to bare": f"{figures.ratio_to_bare:.2f}",
        "phases": f"{listed(figures.phase_ms)} (audit and commit overlap the next step)",
        "processor time": f"{figures.cpu_ms_per_input:.2f} ms per input",
        "  per step": listed(figures.cpu_ms_per_step),
        "  leader": f"{figures.leader_share_of_core:.1%} of a core",
        "bytes moved": f"{figures.bytes_per_step / 1e6:,.1f} MB per step between hosts",
        "memory": f"{figures.memory_bytes / 2**30:.2f} GiB proportional",
        "first commit": f"after {figures.first_commit_s:.1f} s",
        "honest inputs admitted": percent(figures.honest_included),
        "attackers' admitted": percent(figures.attackers_included),
        "slices by owners": percent(figures.slices_by_owners),
        "audits by peers": percent(figures.audits_by_peers),
    }
    title = (
        f"{figures.steps} steps of {figures.workers:,} workers and {figures.parameters:,} parameters, "
        f"on {figures.cores} cores, with a host on {figures.hosts} of {figures.machines} machines"
    )
    return "\n".join([title, *(f"  {name:<23} {value}" for name, value in rows.items() if value)])
