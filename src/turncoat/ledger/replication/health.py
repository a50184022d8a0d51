"""How the keepers are doing, for whoever starts them or must explain a stall."""

import contextlib
import time
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

from turncoat.ledger.cluster import Cluster
from turncoat.ledger.errors import ClusterError, NoQuorum, Unavailable
from turncoat.ledger.etcd import UNUSED_KEY, Etcd, get
from turncoat.ledger.known_keepers import find_out
from turncoat.ledger.local.local_disks import why_down
from turncoat.ledger.network.calls import Keepers
from turncoat.ledger.network.messages import SILENT_MEMBER, Report, Scrub
from turncoat.ledger.quorum.change import machine_of, surplus
from turncoat.ledger.replication.scrubbing import ScrubPosition

SCRUB_S = 2.0  # in the first round, after which any problem is shown at once
LATER_ROUNDS = 5  # times that
SCRUB_PATIENCE_S = 600.0  # one step may have tens of gigabytes of inputs
RIDE_OUT_S = 60.0
RETRY_S = 1.0
NOT_FOLLOWED = "it has yet to follow the last change of keepers"
UNHASHED = "votes, but {} steps are not hashed, since another keeper is not ready"


class _Checked(NamedTuple):
    """How far one keeper has come with hashing its steps, and what was last wrong with it."""

    problem: str = ""
    done: ScrubPosition = ScrubPosition("", 0)
    left: int = 0


def survey(cluster: Cluster) -> dict[int, Report]:
    """The report of each keeper that answers within a second."""
    with contextlib.closing(Keepers(cluster)) as keepers:
        return keepers.reports(cluster.all_keepers)


def problem_of(report: Report | None, with_copies: bool = False) -> str:
    """What is wrong with a keeper, or "" if nothing is. `with_copies` counts files yet to be restored."""
    if not report:
        return "does not answer"
    if report.reason or not report.ready:
        return report.reason or "its etcd does not vote yet"
    return f"restoring the files of {report.restoring} runs" if with_copies and report.restoring else ""


def problems_now(
    cluster: Cluster,
    other_problems: Callable[[Collection[int]], dict[int, str]] = lambda _: {},
    on_progress: Callable[[int], None] = lambda _: None,
) -> dict[int, str]:
    """For each keeper, what makes it unsafe to take another one out, or "" if nothing does.

    Only a keeper that has hashed every step during this call has no problem. That goes in rounds, in each
    of which all keepers report anew. `other_problems` is asked once, about those that have none so far.
    `on_progress` gets the number of steps that the slowest has left. A machine that is joining or leaving,
    or that etcd counts though it is no keeper, has a problem too. `cluster` gets the keepers that etcd names.
    """
    if down := why_down(cluster):
        return dict.fromkeys(cluster.keepers, f"{problem_of(None)}: {down}")
    began = time.monotonic()
    if changing := _unfinished_change(cluster) if find_out(cluster) else {}:
        reports = survey(cluster)
        found = {k: problem_of(reports.get(k), with_copies=True) for k in cluster.keeper_set.wanted}
        found |= {k: ": ".join(filter(None, [how, found.get(k)])) for k, how in changing.items()}
        return {k: problem or "votes, and waits for the change" for k, problem in sorted(found.items())}
    checks = _round(cluster, dict.fromkeys(cluster.keepers, _Checked()), SCRUB_S)
    others = other_problems([keeper for keeper, each in checks.items() if not each.problem])
    checks |= {keeper: checks[keeper]._replace(problem=problem) for keeper, problem in others.items()}
    give_up_at = began
    while any(each.problem or each.left for each in checks.values()):
        now = time.monotonic()
        if not any(each.problem for each in checks.values()):
            give_up_at = now + _patience_s(now - began)
        elif now >= give_up_at:
            break
        else:
            time.sleep(RETRY_S)
        on_progress(max(each.left for each in checks.values()))
        checks = _round(cluster, checks, LATER_ROUNDS * SCRUB_S)
    return {
        keeper: each.problem or (UNHASHED.format(each.left) if each.left else "")
        for keeper, each in checks.items()
    }


def _unfinished_change(cluster: Cluster) -> dict[int, str]:
    known = cluster.keeper_set
    try:
        with contextlib.closing(Etcd(cluster)) as client:
            strangers = surplus(known, client.members(), cluster.machines)
    except Unavailable as error:
        return dict.fromkeys(known.keepers, f"etcd's members are not known ({error})")
    found = {
        machine_of(each, cluster.machines) or 0: "is no keeper, but etcd counts it" for each in strangers
    }
    return found | dict.fromkeys(known.joining, "is joining") | dict.fromkeys(known.leaving, "is leaving")


def _patience_s(spent_s: float) -> float:
    """A passing problem must not cost hours of hashing."""
    return min(spent_s, RIDE_OUT_S)


def _round(cluster: Cluster, before: dict[int, _Checked], for_s: float) -> dict[int, _Checked]:
    reports = survey(cluster)
    late = {k: NOT_FOLLOWED for k, report in reports.items() if report.keepers not in ([], cluster.keepers)}
    checks = {
        keeper: each._replace(
            problem=problem_of(reports.get(keeper), with_copies=True) or late.get(keeper, "")
        )
        for keeper, each in before.items()
    }
    with ThreadPoolExecutor(len(checks)) as pool:
        probed = pool.map(partial(_probe, cluster, for_s), checks, checks.values())
        return dict(zip(checks, probed, strict=True))


def _probe(cluster: Cluster, for_s: float, keeper: int, check: _Checked) -> _Checked:
    """Only a voter that is in touch with a quorum answers a linearizable read. Only hashing shows rot."""
    if check.problem:
        return check
    try:
        with contextlib.closing(Etcd(cluster, keeper, only=True)) as client:
            client.get(UNUSED_KEY)
    except Unavailable:
        return check._replace(problem=SILENT_MEMBER)
    try:
        with contextlib.closing(Keepers(cluster)) as keepers:
            reply, _ = keepers.call(keeper, Scrub(check.done, for_s), patience_s=SCRUB_PATIENCE_S)
    except Unavailable as error:
        return check._replace(problem=f"its files are not known to be sound ({error})")
    assert reply.scrubbed
    return _Checked(problem_of(reply.report, with_copies=True), *reply.scrubbed)


def diagnose(cluster: Cluster) -> str:
    """What is wrong with which keeper, or "" if nothing is."""
    reports = survey(cluster)
    problems = {keeper: problem_of(reports.get(keeper)) for keeper in cluster.keepers}
    return "; ".join(f"keeper {keeper}: {problem}" for keeper, problem in problems.items() if problem)


def culprits(cluster: Cluster) -> str:
    """Those that keep etcd from a quorum, and not those that only wait for them."""

    def probe(keeper: int) -> str:
        with contextlib.closing(Etcd(cluster, keeper, only=True)) as client:
            try:
                client.read_locally(get(UNUSED_KEY), timeout_s=RETRY_S)
            except Unavailable as error:
                return f"the etcd of {error.details}" if isinstance(error, NoQuorum) else ""
        return ""

    reports = survey(cluster)
    found = [f"keeper {keeper} does not answer" for keeper in cluster.keepers if keeper not in reports]
    found += [f"the disk is full on keeper {keeper}" for keeper in sorted(reports) if reports[keeper].is_full]
    with ThreadPoolExecutor() as pool:
        found += pool.map(probe, [keeper for keeper in sorted(reports) if reports[keeper].role == "voter"])
    return "; ".join(filter(None, found))


def require_starting(cluster: Cluster) -> None:
    """Raises `ClusterError`, with the cause, if on most keepers etcd fails to start again and again."""
    failing = {keeper: report for keeper, report in survey(cluster).items() if report.fails_to_start}
    if len(failing) >= cluster.majority:
        raise ClusterError("; ".join(f"keeper {keeper}: {each.reason}" for keeper, each in failing.items()))
