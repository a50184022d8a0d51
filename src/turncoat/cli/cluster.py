"""`turncoat node`, `up`, `down` and `token`: running a shared cluster."""

import json
from pathlib import Path
from typing import Annotated

import typer

from turncoat.cli.display import plain
from turncoat.cli.flags import AsJson
from turncoat.cli.remote import Cluster, Token, connect
from turncoat.queue.job import KEEP_DAYS
from turncoat.spec import SpecError

MAX_LOCAL_MACHINES = 64

Folder = Annotated[
    Path,
    typer.Option("--cluster", metavar="DIR", help="Holds the cluster's disks and keys.", file_okay=False),
]
KeepDays = Annotated[
    float | None,
    typer.Option(
        min=1,
        max=100_000,
        metavar="DAYS",
        help=f"Delete a job this long after it ends. The cluster remembers it. At first: {KEEP_DAYS:g}.",
    ),
]
Name = Annotated[str, typer.Argument(metavar="NAME", help="The researcher.")]


def node(
    cluster: Annotated[Path, typer.Option(metavar="FILE", help="The cluster file, with keys/ beside it.")],
    folder: Annotated[Path, typer.Option(metavar="DIR", help="This machine's disk.", file_okay=False)],
    machine: Annotated[
        int | None,
        typer.Option(metavar="K", help="Its place in the file, from 0. Default: the one with its address."),
    ] = None,
    join: Annotated[
        str | None,
        typer.Option(
            metavar="ADDRESS[:PORT]", help="Its own address, to join a cluster whose file lacks it."
        ),
    ] = None,
    cores: Annotated[float | None, typer.Option(metavar="N", help="With --join. Default: all.")] = None,
    keep_days: KeepDays = None,
) -> None:
    """Run one machine of a cluster, until SIGTERM or Ctrl-C."""
    from turncoat.ledger.cluster import FILE_NAME, load_cluster
    from turncoat.server.node import machines_here, refuse_others_files, run_node

    known = load_cluster(cluster / FILE_NAME if cluster.is_dir() else cluster)
    sizes = {key: size for key, size in {"cores": cores}.items() if size is not None}
    if join is None and sizes:
        raise SpecError(f"--{min(sizes)}", "goes with --join. Otherwise the cluster file gives it.")
    if join is not None:
        from turncoat.server.joining import join_as

        if machine is not None:
            raise SpecError("--machine", "does not go with --join, which finds the number by itself.")
        refuse_others_files(folder)
        machine = join_as(known, join, sizes, folder)
    here = machines_here(known)
    if machine is None and len(here) == 1:
        machine = here[0]
    if machine is None or machine not in here:
        accepted = ", ".join(map(str, here)) or "none"
        raise SpecError(
            "--machine",
            f"accepts the machines whose address is this computer's: {accepted}. A new one needs --join.",
        )
    run_node(known, machine, folder, keep_days)


def up(
    cluster: Folder,
    machines: Annotated[
        int | None,
        typer.Option(min=1, max=MAX_LOCAL_MACHINES, metavar="N", help="For a new cluster. Default: 4."),
    ] = None,
    keep_days: KeepDays = None,
) -> None:
    """Start a shared cluster on this computer, and return once it is ready."""
    from turncoat.ledger.trust.keys import TOKEN_FILE
    from turncoat.server import up_down

    url = up_down.up(cluster, machines, keep_days)
    print(f"The cluster is up. Its administrator's token is in {cluster / TOKEN_FILE}, and its dashboard at")
    print(url)


def down(cluster: Folder) -> None:
    """Stop a cluster that `up` started. Its jobs resume at the next `up`."""
    from turncoat.server import up_down

    print("The cluster is down." if up_down.down(cluster) else "The cluster was not up.")


def add(
    name: Name,
    cluster: Cluster = None,
    token: Token = None,
    admin: Annotated[bool, typer.Option("--admin", help="Make an administrator's token.")] = False,
) -> None:
    """Print a new token for a researcher. It replaces any that they had."""
    print(connect(cluster, token).add_token(name, admin))


def revoke(name: Name, cluster: Cluster = None, token: Token = None) -> None:
    """Revoke a researcher's token. Their jobs stay."""
    connect(cluster, token).revoke_token(name)


def list_tokens(cluster: Cluster = None, token: Token = None, as_json: AsJson = False) -> None:
    """List who has a token."""
    researchers = connect(cluster, token).tokens()
    if as_json:
        print(json.dumps([{"name": each.name, "admin": each.admin} for each in researchers]))
    else:
        for each in researchers:
            print(plain(each.name) + (" (administrator)" if each.admin else ""))


def register(app: typer.Typer) -> None:
    for command in (up, down, node):
        app.command()(command)
    tokens = typer.Typer(no_args_is_help=True, rich_markup_mode=None, help="Manage researchers' tokens.")
    tokens.command()(add)
    tokens.command()(revoke)
    tokens.command("list")(list_tokens)
    app.add_typer(tokens, name="token")
