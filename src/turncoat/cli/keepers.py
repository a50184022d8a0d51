"""Commands for the operator of a cluster of real machines: its keys, and its keepers."""

import sys
from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from turncoat.cli.flags import EXIT_FAILED

ClusterFile = Annotated[
    Path, typer.Argument(metavar="CLUSTER_FILE", help="The file that lists the machines.")
]


def keys(
    cluster_file: ClusterFile,
    rotate: Annotated[
        bool, typer.Option("--rotate", help="Replace the secret and every key. Stop all nodes first.")
    ] = False,
) -> None:
    """Generate the keys with which a cluster's machines authenticate each other.

    Run it again after adding a machine: it keeps the secret, and issues a certificate for all addresses.
    """
    from turncoat.ledger.errors import ClusterError
    from turncoat.ledger.trust.keys import KEYS_FOLDER, retire_secret

    folder = cluster_file.absolute().parent / KEYS_FOLDER
    if rotate:
        if running := _answering(cluster_file):
            raise ClusterError(f"--rotate: keeper {min(running)} still answers. Stop every node first")
        retire_secret(folder)
    _generate_keys(cluster_file)
    print(f"Wrote {folder}. Copy it and {cluster_file.name} to every machine, side by side.")
    print("Whoever can read it can act as any machine of the cluster.")
    if rotate:
        print("Every token has ended. Once the nodes run, make new ones with `turncoat token add`.")


def _answering(cluster_file: Path) -> list[int]:
    """Its own keepers. At the ports of a stopped copy, those of its original may answer."""
    from turncoat.ledger.cluster import load_cluster
    from turncoat.ledger.known_keepers import ask_around
    from turncoat.ledger.local.local_disks import why_down
    from turncoat.ledger.replication.health import survey

    if why_down(cluster := load_cluster(cluster_file)):
        return []
    ask_around(cluster)
    return list(survey(cluster))


def _generate_keys(cluster_file: Path) -> None:
    from turncoat.ledger.cluster import generate_keys

    if generate_keys(cluster_file):
        print("keys/ca.pem is new. Browsers and Prometheus need it in place of any earlier one.")


def keepers(cluster_file: ClusterFile) -> None:
    """Show how each keeper is doing. Exits 1 unless all of them vote and hold every file.

    It has them hash all that they store, which takes as long as reading their disks.
    """
    from turncoat.ledger.cluster import load_cluster
    from turncoat.ledger.replication.health import problems_now
    from turncoat.queue.files.readiness import file_problems

    listed = (cluster := load_cluster(cluster_file)).keepers
    problems = problems_now(
        cluster,
        partial(file_problems, cluster),
        lambda left: print(f"Hashing the stored steps: {left:,} to go", file=sys.stderr),
    )
    for keeper, problem in problems.items():
        machine = cluster.machines[keeper]
        print(f"keeper {keeper}  {machine.address}:{machine.port}  {problem or 'ready'}")
    if is_outdated := listed != (wanted := cluster.keeper_set.wanted):
        print(
            f"{cluster_file} has the keepers {listed}, and the cluster {wanted}. "
            "Copy the newest file, or give `turncoat set-keepers` again.",
            file=sys.stderr,
        )
    if is_outdated or any(problems.values()):
        raise typer.Exit(EXIT_FAILED)


def replace_keeper(
    cluster_file: ClusterFile,
    machine: Annotated[int, typer.Argument(metavar="MACHINE", help="The lost keeper's number, from 0.")],
    address: Annotated[str | None, typer.Option(help="The new machine's address, if it differs.")] = None,
    port: Annotated[int | None, typer.Option(help="Its first port, if that differs.")] = None,
) -> None:
    """Give the place of a keeper that is gone for good to a new machine."""
    from turncoat.ledger.cluster import load_cluster, read_machines, replace_machine
    from turncoat.ledger.errors import ClusterError
    from turncoat.ledger.known_keepers import ask_around

    listed = (cluster := load_cluster(cluster_file)).keepers
    ask_around(cluster)
    if machine not in {*listed, *cluster.all_keepers} or machine >= len(read_machines(cluster.path)):
        raise ClusterError(f"MACHINE must be one of the keepers {listed}, not {machine}")
    if len(cluster.keepers) == 1:
        raise ClusterError("this cluster has one keeper, so no other holds a copy to restore it from")
    if machine in _answering(cluster_file):
        raise ClusterError(f"keeper {machine} still answers; stop it before you replace it")
    replace_machine(cluster.path, machine, address, port)
    _generate_keys(cluster.path)
    print(f"Rewrote {cluster_file} and its keys. Copy both to every machine; none needs a restart.")
    print(
        f"Then start `turncoat node` as machine {machine} on the new one. It restores its copies by itself,"
    )
    print(f"and `turncoat keepers {cluster_file}` says when it is done.")


def set_keepers(
    cluster_file: ClusterFile,
    machines: Annotated[list[int], typer.Argument(metavar="MACHINE...", help="All keepers from now on.")],
) -> None:
    """Go from three keepers to five, or from five to three of them, while jobs run.

    It can be repeated. To call off a change that has not ended, name the keepers from before it.
    """
    from turncoat.ledger.cluster import load_cluster
    from turncoat.queue import keeper_change

    keeper_change.set_keepers(load_cluster(cluster_file), machines)
    print(f"Rewrote {cluster_file}. Copy it to every machine; none needs a restart.")
    print(f"`turncoat keepers {cluster_file}` says when the change is done.")


def register(app: typer.Typer) -> None:
    for command in (keys, keepers, replace_keeper, set_keepers):
        app.command()(command)
