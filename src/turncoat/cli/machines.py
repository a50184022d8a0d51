"""`turncoat machine`: listing a shared cluster's machines, and removing one."""

from typing import Annotated

import msgspec
import typer

from turncoat.cli.display import plain
from turncoat.cli.flags import AsJson, stoppable
from turncoat.cli.remote import Cluster, Token, connect

PATIENCE_S = 60.0

Number = Annotated[int, typer.Argument(metavar="K", min=0, help="Its number, as `machine list` shows it.")]


def list_machines(cluster: Cluster = None, token: Token = None, as_json: AsJson = False) -> None:
    """List the machines, their jobs and their problems."""
    machines = connect(cluster, token).machines()
    if as_json:
        print(msgspec.json.encode(machines).decode())
        return
    for each in machines:
        roles = [role for role in ("keeper", "scheduler", "leaving") if getattr(each, role)]
        notes = ["up" if each.up else "down", f"{each.cores:g} cores", *roles]
        notes += [*(f"job {job}" for job in each.jobs), plain(each.problem)]
        print(f"{each.machine:<3} {each.url}  {', '.join(filter(None, notes))}")


def remove(machine: Number, cluster: Cluster = None, token: Token = None) -> None:
    """Move a machine's work to the others, and take it out of the cluster. It may be dead."""

    def show(jobs: list[str]) -> None:
        print(f"Moving job {', '.join(jobs)} off machine {machine}, once the others have room", flush=True)

    connect(cluster, token, PATIENCE_S).remove_machine(machine, show)
    print(f"Machine {machine} is removed, and can be switched off.")


def restore(machine: Number, cluster: Cluster = None, token: Token = None) -> None:
    """Undo a machine's removal."""
    connect(cluster, token).restore_machine(machine)
    print(f"Machine {machine} is in the cluster. Start its node, if that has ended.")


def register(app: typer.Typer) -> None:
    machines = typer.Typer(
        no_args_is_help=True, rich_markup_mode=None, help="List and remove machines. `node --join` adds one."
    )
    machines.command("list")(list_machines)
    machines.command()(stoppable("Stopped waiting. A removal that has begun goes on.")(remove))
    machines.command()(restore)
    app.add_typer(machines, name="machine")
