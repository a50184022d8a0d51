"""The faults that a job's own spec deals to its hosts, workers and referees."""

import dataclasses
import re
from collections import Counter, defaultdict
from typing import Any

from checks.promises.evidence import Evidence, Fault, as_it_strikes, read_lines
from checks.promises.pool.record import EVENTS, Cases, Pool

ON_HOSTS = ("host", "leader")


def _strikes(pool: Pool, job: str) -> list[dict[str, Any]]:
    return [each for each in read_lines(pool.run(job) / EVENTS, dict[str, Any]) if each["kind"] == "fault"]


def _tables_of(pool: Pool, job: str, event: dict[str, Any]) -> list[dict[str, Any]]:
    """Those of the spec that may have caused it."""
    text, found = re.sub(r" \d+(, \d+)* at ", " at ", event["text"]), []  # without its workers
    for table in pool.spec(job).get("fault", []):
        since = event["step"] - table["step"]
        is_due = since == 0 or (since > 0 and table.get("every") and since % table["every"] == 0)
        lasting = f" for {table['seconds']:g} s" if table.get("seconds") else ""
        if is_due and text == f"{table['action']} {table['target']} at {table.get('phase', 'send')}{lasting}":
            found.append(table)
    return found


def with_own_faults(pool: Pool, job: str) -> Evidence:
    """For Live, to which a fault of a host is one of its machine, and earns no more time than that."""
    evidence, together = pool.jobs[job], defaultdict(list)
    for event in _strikes(pool, job):
        for table in _tables_of(pool, job, event):
            if table["target"] in ON_HOSTS:
                together[event["step"], event["text"], table.get("seconds", 0)].append(event)
    own = []
    for (_, text, seconds), events in together.items():
        times, machines = [each["time"] for each in events], sorted({each["machine"] for each in events})
        own.append(as_it_strikes(evidence, Fault(min(times), max(times) + seconds, text, machines=machines)))
    return dataclasses.replace(evidence, faults=evidence.faults + own)


def strikes(pool: Pool) -> Cases:
    """Each strikes once, or once on each machine if it is for all."""
    for job in pool.jobs:
        counts: Counter[tuple[int, str, int | None]] = Counter()
        for event in _strikes(pool, job):
            is_for_all = any(table.get("machine") == "all" for table in _tables_of(pool, job, event))
            counts[event["step"], event["text"], event["machine"] if is_for_all else None] += 1
        for what, count in counts.items():
            yield count == 1, f"job {job} was struck {count} times: {what}"
