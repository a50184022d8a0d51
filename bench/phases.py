"""Print where the time of a run's steps went, from the phases.jsonl of its hosts.

    python bench/phases.py RUN

RUN is a run's folder, or any folder with each machine's file at machines/K/runs/*/phases.jsonl. From 25
machines on, a round's two levels count as two rounds. Clocks need not agree: quick frames each way set them.
The tables leave out the first steps, and those whose rounds were not the usual ones.
"""

import argparse
import json
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from turncoat.host.health.phases import FILE_NAME, PHASES

WARM_UP_STEPS, CLOCK_STEPS = 10, 250  # the clocks are set anew after so many
ROBBED_SHARE, MORE_BYTES = 0.1, 1.2  # of its cores' time beyond the median machine's; times that one's bytes


class Round(NamedTuple):
    purpose: str
    sent: float
    ended: float
    waited: float
    last: int | None


def joined(rounds: Iterable[Round]) -> list[Round]:
    """Frames of one kind that leave without waiting for each other are one round."""
    found: list[Round] = []
    for each in rounds:
        before = found[-1] if found and each.purpose == found[-1].purpose != "" else None
        if before and (each.sent or 0) < before.ended:
            last = before.last if each.last is None else each.last
            found[-1] = each._replace(
                sent=each.sent or before.sent, waited=before.waited + each.waited, last=last
            )
        else:
            found.append(each)
    return found


class Part:
    """One host's part in one step. Moments are in ms."""

    def __init__(self, line: dict[str, Any]) -> None:
        self.line, self.offset = line, 0.0
        self.ends = dict(zip(PHASES, line["ends_ms"], strict=True))
        self.asked_early, self.early_inputs = line.get("early_ms", (None, None))
        self.next: Part | None = None
        built = self.ends["build"] or 0.0
        rounds = joined(Round(*each) for each in line["rounds"])
        self.rounds = [each for each in rounds if each.sent is not None and each.ended <= built]
        self.purposes = tuple(each.purpose or "round" for each in self.rounds)

    def at(self, since_asked: float) -> float:
        return float(1000 * self.line["time"] - self.offset + since_asked)

    @property
    def stolen(self) -> float:
        return float(self.line["cores_s"].get("steal", 0) / (sum(self.line["cores_s"].values()) or 1))


Step = dict[int, Part]  # by machine


def read(run: Path) -> dict[int, Step]:
    steps: dict[int, Step] = defaultdict(dict)
    for path in run.glob(f"machines/*/runs/*/{FILE_NAME}"):
        for text in path.read_bytes().splitlines():
            if text.startswith(b"{") and text.endswith(b"}"):  # a power loss may leave anything else
                line = json.loads(text)
                steps[line["step"]][int(path.parts[-4])] = Part(line)
    for number, step in steps.items():
        for machine, part in step.items():
            part.next = steps.get(number + 1, {}).get(machine)
    return {step: steps[step] for step in sorted(steps) if step > WARM_UP_STEPS}


def most_agreed(lows: np.ndarray, highs: np.ndarray) -> float:
    """The middle of what most of these ranges allow. A round that was tried again gives a false one."""
    first_above = np.searchsorted(highs, lows)
    best = np.argmax(np.arange(len(lows)) - first_above)
    return float(lows[best] + highs[first_above[best]]) / 2


def set_clocks(steps: Sequence[Step]) -> None:
    """No host ends a step's first round before another has sent its frame."""
    base = Counter(machine for step in steps for machine in step).most_common(1)[0][0]
    for machine in {machine for step in steps for machine in step}:
        pairs = [(step[base], step[machine]) for step in steps if base in step and machine in step]
        there = [b.at(b.rounds[0].ended) + b.offset - a.at(a.rounds[0].sent) for a, b in pairs]
        back = [a.at(a.rounds[0].ended) - b.at(b.rounds[0].sent) - b.offset for a, b in pairs]
        offset = most_agreed(np.sort(np.negative(back)), np.sort(there)) if pairs else 0.0
        for step in steps:
            if machine in step:
                step[machine].offset = offset


def moments(part: Part) -> dict[str, float]:
    rounds = {f"Round {n}: {name}": part.rounds[n - 1].ended for n, name in enumerate(part.purposes, 1)}
    named = {"Has the seal": "extension", "Has the sealed state": "build", "Has the record": "audit"}
    ends = {name: part.ends[phase] for name, phase in named.items()} | {"Commit": part.ends["commit"]}
    own = {"Asks for inputs": 0.0, "Has its own inputs": part.ends["send"]}
    return {name: part.at(since) for name, since in (own | rounds | ends).items()}


def spans(part: Part, step: Step) -> Iterator[tuple[str, float]]:
    """What the host's step waits on from the request for inputs to the next state, each with its end.

    While the seal is on its way, a host builds the state and has the next inputs computed on a guess.
    """
    yield "Computing: its workers' inputs", part.at(part.ends["send"])
    for index, each in enumerate(part.rounds):
        yield f"Computing: the host, until it has sent round {index + 1}", part.at(each.sent)
        yield "Computing: the host, beside a round or unpacking it", part.at(each.ended - each.waited)
        if each.last in step:
            sender = step[each.last]
            sent_at = min(sender.at(sender.rounds[index].sent), part.at(each.ended))
            yield f"Waiting: a peer has yet to send round {index + 1}", sent_at
        yield f"Sending: round {index + 1} is on the links", part.at(each.ended)
    if (after := part.next) and after.asked_early is not None:
        opens = 1000 * (after.line["time"] - part.line["time"])
        yield "Computing: the host, until the next state", part.at(opens + after.asked_early)
        yield "Computing: its workers' inputs", part.at(opens + after.early_inputs)
    yield "Waiting: for the leader's seal", part.at(min(part.ends["extension"], part.ends["build"]))
    yield "Computing: the host, until the next state", part.at(part.ends["build"])


def shares(step: Step) -> Counter[str]:
    """The mean ms of a host, until 90% have the next state."""
    until = np.percentile([part.at(part.ends["build"]) for part in step.values()], 90, method="higher")
    spent: Counter[str] = Counter()
    for part in step.values():
        now = part.at(0)
        for what, end in spans(part, step):
            end = max(now, min(end, until))
            spent[what] += (end - now) / len(step)
            now = end
    return spent


def why_last(step: Step, index: int) -> tuple[int, str]:
    """The machine that was the last to send a round, and the first cause that applies."""

    def began(part: Part) -> float:
        return part.at(part.rounds[index - 1].ended if index else 0)

    parts = step.values()
    machine = max(step, key=lambda each: step[each].at(step[each].rounds[index].sent))
    last = step[machine]
    behind = last.at(last.rounds[index].sent) - np.median([p.at(p.rounds[index].sent) for p in parts])
    causes = {
        "A slower machine: its cores were withheld": (
            last.stolen > np.median([part.stolen for part in parts]) + ROBBED_SHARE
        ),
        "Waiting: it got the round before late": began(last) - np.median([*map(began, parts)]) > behind / 2,
        "More work: it leads": last.line["leader_ms"] > 0,
        "More work: it sends more": (
            last.line["bytes"] > MORE_BYTES * np.median([part.line["bytes"] for part in parts])
        ),
        "Its own computing took longer": True,
    }
    return machine, next(cause for cause, applies in causes.items() if applies)


def table(head: Sequence[str], rows: Sequence[Sequence[Any]]) -> None:
    for row in (head, ["---"] * len(head), *rows):
        print("|", " | ".join(f"{each:.0f}" if isinstance(each, float) else each for each in row), "|")
    print()


def print_phases(steps: Sequence[Step]) -> None:
    found = defaultdict(list)
    for step in steps:
        origin, each = min(part.at(0) for part in step.values()), list(map(moments, step.values()))
        for name in each[0]:
            found[name].append(
                np.percentile([at[name] - origin for at in each], [50, 90, 100], method="lower")
            )
    rows = [(name, *np.median(at, axis=0), np.median(np.diff(at)[:, 1])) for name, at in found.items()]
    table(["Median step, ms since the first host asked", "Half", "90%", "Last", "Tail"], rows)


def print_requests(steps: Sequence[Step]) -> None:
    times = defaultdict(list)
    for step in steps:
        for part in step.values():
            times["A worker's input"] += [ms - (part.asked_early or 0) for ms in part.line["answers_ms"]]
            times["From the record to the commit"].append(part.ends["commit"] - part.ends["audit"])
            for index, each in enumerate(part.rounds):
                if sender := step.get(-1 if each.last is None else each.last):
                    took = part.at(each.ended) - sender.at(sender.rounds[index].sent)
                    times[f"The last frame of round {index + 1}, from queued to taken"].append(took)
    rows = [(name, *np.percentile(each, [50, 99])) for name, each in sorted(times.items()) if each]
    table(["Request, ms", "Typical", "Slowest 1%"], rows)


def print_shares(steps: Sequence[Step]) -> None:
    spent = sum(map(shares, steps), Counter[str]())
    rows = [(what, ms / len(steps), f"{ms / spent.total():.0%}") for what, ms in sorted(spent.items())]
    table(["What a host's step waits on, up to the 90%", "Mean ms", "Share"], rows)
    cores = sum((Counter(part.line["cores_s"]) for step in steps for part in step.values()), Counter[str]())
    table(["The cores' time", *cores], [["", *(f"{each / cores.total():.1%}" for each in cores.values())]])


def print_last(steps: Sequence[Step], rounds: int) -> None:
    lasts = [why_last(step, index) for step in steps for index in range(rounds)]
    causes, machines = Counter(cause for _, cause in lasts), Counter(machine for machine, _ in lasts)
    table(
        ["Why the last to send was last", "Rounds"],
        [(c, f"{n / len(lasts):.0%}") for c, n in causes.most_common()],
    )
    rows = []
    for machine, count in machines.most_common(4):
        stolen = np.mean([step[machine].stolen for step in steps if machine in step])
        rows.append((str(machine), f"{count / len(lasts):.0%}", f"{stolen:.0%}"))
    table(["Machine", "Was last", "Its cores' time withheld"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path)
    steps = read(parser.parse_args().run)
    kinds = {n: {part.purposes for part in step.values()} for n, step in steps.items() if len(step) > 1}
    patterns = Counter(next(iter(kind)) for kind in kinds.values() if len(kind) == 1 and all(kind))
    if not patterns:
        parser.error(f"no step after the first {WARM_UP_STEPS} has rounds between machines there")
    [(pattern, _)] = patterns.most_common(1)
    usual = [steps[number] for number, kind in kinds.items() if kind == {pattern}]
    for first in range(0, len(usual), CLOCK_STEPS):
        set_clocks(usual[first : first + CLOCK_STEPS])
    sent = [part.line["bytes"] / 1e6 for step in usual for part in step.values()]
    print(f"{len(usual)} of {len(steps)} steps, on {np.mean([*map(len, usual)]):.1f} machines on average.")
    print(f"A host sent {np.median(sent):.1f} MB in the median step, and {np.mean(sent):.1f} on average.\n")
    print_phases(usual)
    print_requests(usual)
    print_shares(usual)
    print_last(usual, len(pattern))


if __name__ == "__main__":
    main()
