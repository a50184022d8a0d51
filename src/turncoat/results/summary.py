"""A step's metrics and a run's summary, as pure functions of what is stored.

The scorer writes their results, and `verify` calls them again to check what was written.
"""

import math
import statistics
from collections.abc import Callable, Collection, Sequence
from itertools import pairwise

import msgspec
import numpy as np

from turncoat.lab.notes import measure
from turncoat.lab.roster import Roster
from turncoat.protocol.audit import NOT_REPEATABLE
from turncoat.protocol.lead import Status
from turncoat.protocol.manifest import Manifest
from turncoat.protocol.record import Record
from turncoat.protocol.statements import hash_of
from turncoat.results.files import Caught, Convicted, Evaluation, Metrics, StepLine, Summary
from turncoat.results.lifespan import lifespan_of
from turncoat.spec.flaws import flaws_of
from turncoat.spec.layout import slices_for
from turncoat.spec.schema import Spec
from turncoat.system.adding import add_in_order
from turncoat.training.state import make_optimizer

NOTABLE_RISE = 0.01  # of the attackers' share
NAMED_STEPS = 10


def finite(value: float | None) -> float | None:
    """JSON has no infinity and no NaN."""
    return float(value) if value is not None and math.isfinite(value) else None


def step_line(stored: bytes, record: Record, time: float, resumed: bool) -> StepLine:
    return StepLine(
        step=record.step,
        record_hash=hash_of(stored).hex(),
        model_hash=record.outcome.model.hex(),
        inputs=len(record.entries),
        time=time,
        resumed=resumed,
    )


def step_metrics(
    roster: Roster,
    record: Record,
    lab_file: bytes,
    lines: Sequence[StepLine],
    evaluation: Evaluation,
    as_before: bool = False,
) -> Metrics:
    """`lines` holds at least the steps up to the record's. `as_before` is as for `measure`."""
    line = lines[record.step - 1]
    measures = measure(lab_file, record, roster, as_before)
    attackers = set(roster.attackers)
    attackers_admitted = sum(entry.worker in attackers for entry in record.entries)
    attackers_left_out = len(attackers.intersection(record.left_out))
    honest_admitted = len(record.entries) - attackers_admitted
    return Metrics(
        **msgspec.structs.asdict(evaluation),
        step=record.step,
        time=line.time,
        step_s=None if line.resumed or line.step == 1 else line.time - lines[line.step - 2].time,
        train_loss=finite(measures.loss),
        inputs=len(record.entries),
        left_out=record.left_out,
        honest_admitted=honest_admitted,
        honest_possible=honest_admitted + len(record.left_out) - attackers_left_out,
        attackers_admitted=attackers_admitted,
        attackers_possible=attackers_admitted + attackers_left_out,
        struck=sorted(measures.struck),
        uncaught=sorted(set(measures.struck).difference(record.caught)),
        attack_delivered=not measures.not_delivered,
        distance=finite(measures.distance),
        bound=finite(measures.bound),
        attacker_weight=finite(measures.attacker_weight),
        assumed=record.assumed,
        peer_audits=len(record.draw.peers),
        audits_by_peers=record.tally.audits_by_peers,
        spot_audits=len({*record.draw.spot, *record.draw.outliers}),
        escalated=record.escalated,
        slices_by_owners=record.tally.slices_by_owners,
        caught=record.caught,
        convicted=[Convicted(worker=c.worker, step=record.step, reason=c.reason) for c in record.convictions],
        misseen=measures.misseen,
        drawn=record.drawn if roster.spec.is_partial else msgspec.UNSET,
        attacks_struck=measures.tables if _counts_by_table(roster.spec) else msgspec.UNSET,
        detection_tpr=measures.detection.tpr,
        detection_fpr=measures.detection.fpr,
        detection_auc=measures.detection.auc,
        attackers_flagged=msgspec.UNSET if measures.attackers_flagged is None else measures.attackers_flagged,
        struck_unmet=measures.unmet or msgspec.UNSET,
    )


def _counts_by_table(spec: Spec) -> bool:
    return bool(spec.attack) and "assumed_strikes" not in spec.flaws


def meant_to_strike(spec: Spec) -> list[int]:
    """The tables that ask for attackers. One that asks for none is a clean baseline."""
    return [
        index
        for index, table in enumerate(spec.attack)
        if table.count or table.share or table.ids or "same_as" in table.settings
    ]


def never_struck(spec: Spec, tables: Sequence[int]) -> str:
    names = [f"{spec.attack[index].name} (attack.{index})" for index in tables]
    return f"{' and '.join(names)} never struck"


def summarize(
    manifest: Manifest,
    genesis: bytes,
    attackers: Collection[int],
    tolerated: int,
    status: Status,
    lines: Sequence[StepLine],
    metrics: Sequence[Metrics],
    as_before: bool = False,
    tolerated_among: Callable[[int], int] | None = None,
) -> Summary:
    """`tolerated` is the defense's breakdown point. `metrics` is short if the store went away too soon.

    `tolerated_among` gives that point for the number of inputs that a step has admitted.
    `as_before` counts the time between resumes towards a conviction, as releases up to 0.4.0 did.
    """
    spec = manifest.spec
    lifespan = lifespan_of(spec, manifest.planters, metrics)
    last = metrics[-1] if metrics and len(metrics) == len(lines) else Evaluation()
    times = np.array([step.step_s for step in metrics if step.step_s is not None])
    first_strikes = {worker: step for step in reversed(metrics) for worker in step.struck}
    stops = {now.step: now.time - then.time for then, now in pairwise(metrics) if now.step_s is None}
    recorded = [
        _caught(conviction, step, first_strikes.get(conviction.worker), {} if as_before else stops)
        for step in metrics
        for conviction in step.convicted
    ]
    # Code that is wrong only now and then makes an honest worker look like a liar, until it is found out.
    convicted, void = ([], recorded) if failed_to_repeat(status) else (recorded, [])
    guilty = {conviction.worker for conviction in convicted}

    worst = max(metrics, key=_attacker_share, default=None)
    misseen = [step.step for step in metrics if step.misseen]
    idle = (
        _idle_tables(spec, status, metrics) if _counts_by_table(spec) and len(metrics) == len(lines) else []
    )
    undelivered = sum(not step.attack_delivered for step in metrics)

    def total(field: str) -> int:
        return sum(getattr(step, field) for step in metrics)

    def mean(field: str) -> float | None:
        values = [value for step in metrics if (value := getattr(step, field)) is not None]
        return _share(math.fsum(values), len(values))

    first_met = {
        worker: step for step in reversed(metrics) for worker in {*step.struck} - {*(step.struck_unmet or ())}
    }
    delays = None if first_strikes and not first_met else _delays_of_detection(metrics, first_met)
    return Summary(
        name=spec.name,
        state=status.state,
        reason=status.reason,
        steps=len(lines),
        workers=spec.workers,
        model_hash=lines[-1].model_hash if lines else manifest.model.hex(),
        record_hash=lines[-1].record_hash if lines else genesis.hex(),
        loss=last.loss,
        accuracy=last.accuracy,
        backdoor_rate=last.backdoor_rate,
        metrics=last.metrics,
        steps_per_s=_share(len(times), math.fsum(times)),
        median_step_s=float(np.median(times)) if len(times) else None,
        p99_step_s=float(np.quantile(times, 0.99, method="higher")) if len(times) else None,
        longest_step_s=float(times.max()) if len(times) else None,
        attackers=sorted(attackers),
        convicted=convicted,
        void_convictions=void,
        honest_convicted=sorted(guilty.difference(attackers)),
        never_caught=sorted(first_strikes.keys() - guilty),
        strikes=sum(len(step.struck) for step in metrics),
        uncaught_strikes=sum(len(step.uncaught) for step in metrics),
        honest_included=_share(total("honest_admitted"), total("honest_possible")),
        attackers_included=_share(total("attackers_admitted"), total("attackers_possible")),
        slices_by_owners=_share(total("slices_by_owners"), slices_for(spec) * len(metrics)),
        audits_by_peers=_share(total("audits_by_peers"), total("peer_audits")),
        steps_not_delivered=undelivered,
        steps_over_bound=sum(over_bound(step.distance, step.bound) for step in metrics),
        notes=[
            *_delivery_notes(spec, idle, undelivered, len(metrics)),
            *_task_notes(manifest, metrics),
            *_notes(spec, len(attackers), tolerated, len(lines), len(metrics), len(void)),
            *_breakdown_notes(spec, tolerated, tolerated_among, metrics),
            *(
                _draw_notes(spec, metrics)
                if spec.is_partial
                else _share_notes(len(attackers) / spec.workers, worst, metrics)
            ),
            *_misseen_notes(misseen),
            *lifespan.notes,
        ],
        attacker_share=_share(total("attackers_admitted"), total("inputs")),
        worst_attacker_share=_attacker_share(worst) if worst else None,
        steps_misseen=misseen,
        attacks_never_struck=idle,
        backdoor_lifespan=lifespan.steps,
        backdoor_outlasts_run=lifespan.outlasts_run,
        detection_tpr=mean("detection_tpr"),
        detection_fpr=mean("detection_fpr"),
        detection_auc=mean("detection_auc"),
        detection_delay=float(statistics.median(delays.values())) if delays else None,
        never_flagged=None if delays is None else sorted(first_met.keys() - delays),
    )


def _delays_of_detection(
    metrics: Sequence[Metrics], first_strikes: dict[int, Metrics]
) -> dict[int, int] | None:
    """For each attacker flagged in or after the first strike that the defense met. None without flags."""
    if all(step.attackers_flagged is msgspec.UNSET for step in metrics):
        return None
    return {
        worker: step.step - first.step
        for step in reversed(metrics)
        for worker in step.attackers_flagged or ()
        if (first := first_strikes.get(worker)) and first.step <= step.step
    }


def failed_to_repeat(ending: Status | Summary) -> bool:
    """Whether a run ended because its code does not repeat itself. Stored runs say so only in words.

    Of a traceback only Turncoat's own errors count, since the other words are a plug-in's.
    """
    own, _, quoted = ending.reason.partition("Traceback (most recent call last)")
    texts = [own, *(line for line in quoted.splitlines() if line.startswith("turncoat."))]
    return ending.state == "failed" and any(NOT_REPEATABLE in text for text in texts)


def over_bound(distance: float | None, bound: float | None) -> bool:
    return distance is not None and bound is not None and distance > bound


def _share(part: float, whole: float) -> float | None:
    return part / whole if whole > 0 else None


def _attacker_share(step: Metrics) -> float:
    return step.attackers_admitted / step.inputs


def _share_notes(planned: float, worst: Metrics | None, metrics: Sequence[Metrics]) -> list[str]:
    raised = [step for step in metrics if _attacker_share(step) > planned + NOTABLE_RISE]
    if worst is None or not raised:
        return []
    note = (
        f"Honest inputs were left out, which raised the attackers' share from {planned:.1%} in {len(raised)} "
        f"of {len(metrics)} steps, up to {_attacker_share(worst):.1%} in step {worst.step}."
    )
    if over := sum(step.attackers_admitted > step.assumed for step in raised):
        note += f" In {over} of those they were more than the defense assumed."
    return [note]


def _breakdown_notes(
    spec: Spec, tolerated: int, among: Callable[[int], int] | None, metrics: Sequence[Metrics]
) -> list[str]:
    among = None if "fixed_breakdown" in spec.flaws else among
    over = sum(step.attackers_admitted > tolerated for step in metrics)
    if not spec.is_partial and (not among or over == len(metrics)):  # `_notes` says so of a whole run
        return []
    if among:
        over = sum(step.attackers_admitted > max(0, among(step.inputs)) for step in metrics)
    if not over:
        return []
    return [
        f"{_limit_of(spec, tolerated)} among {spec.drawn} inputs, and {over} of "
        f"{len(metrics)} steps had more{' than their admitted inputs allow' if among else ''}."
    ]


def _limit_of(spec: Spec, tolerated: int) -> str:
    """Many a defense has no bound."""
    claim = "has a bound" if "promised_bounds" in spec.flaws else f"{spec.defense.name} is meant"
    return f"The defense {claim} for up to {tolerated} attackers"


def _draw_notes(spec: Spec, metrics: Sequence[Metrics]) -> list[str]:
    notes = []
    if topped_up := sum(step.inputs + len(step.left_out) > spec.drawn for step in metrics):
        notes.append(f"The draw lacked its quorum in {topped_up} of {len(metrics)} steps, and was topped up.")
    return notes


def _idle_tables(spec: Spec, status: Status, metrics: Sequence[Metrics]) -> list[int]:
    """Of a run with a result. A divergence may be the work of a first strike, in the step after the last."""
    struck = {index for step in metrics for index in step.attacks_struck or ()}
    return [
        index
        for index in meant_to_strike(spec)
        if index not in struck
        if status.state == "finished"
        or (status.state == "diverged" and spec.attack[index].from_step > len(metrics) + 1)
    ]


def _delivery_notes(spec: Spec, idle: Sequence[int], undelivered: int, steps: int) -> list[str]:
    notes = []
    if idle:
        notes.append(
            f"In this run {never_struck(spec, idle)}, so the result is no test of a defense against that."
        )
    if undelivered and _counts_by_table(spec):
        notes.append(
            f"An attack was not delivered in {undelivered} of {steps} steps: "
            "an attacker was left out, or saw only its own gradient and had nothing to shift by."
        )
    return notes


def _misseen_notes(steps: Sequence[int]) -> list[str]:
    if not steps:
        return []
    named = ", ".join(map(str, steps[:NAMED_STEPS])) + (" and more" if len(steps) > NAMED_STEPS else "")
    return [
        f"An attack did not see exactly the admitted inputs in step {named}. "
        "A run that admits the same inputs may end with another model."
    ]


def _caught(
    conviction: Convicted, step: Metrics, first_strike: Metrics | None, stops: dict[int, float]
) -> Caught:
    """`stops` are the seconds before each step with which the run was resumed."""
    if first_strike is not None and first_strike.step > step.step:
        first_strike = None
    stopped_s = add_in_order(
        seconds for at, seconds in stops.items() if (first_strike or step).step < at <= step.step
    )
    return Caught(
        **msgspec.structs.asdict(conviction),
        first_strike=first_strike.step if first_strike else None,
        steps_to_conviction=step.step - first_strike.step if first_strike else None,
        seconds_to_conviction=step.time - first_strike.time - stopped_s if first_strike else None,
    )


def _task_notes(manifest: Manifest, metrics: Sequence[Metrics]) -> list[str]:
    topics = [(key.partition(".")[0], text) for key, text in manifest.conventions.items()]
    notes = [f"In the {topic}: {text}." for topic, text in topics if topic in ("data", "scores", "exchange")]
    if metrics and metrics[-1].overflows is False:
        notes.append("The model is sound on training data, but extreme test examples spoil the test loss.")
    known = flaws_of(manifest.spec, manifest.edition)  # a stored summary must stay true
    for flaw in (each for each in known if each.effect):
        notes.append(f"It keeps a flaw of an earlier release ({flaw.name}): {flaw.effect}.")
    if origin := manifest.spec.origin:
        notes.append(f'It is a branch: its step 1 follows step {origin.step} of "{origin.name}".')
        optimizer = make_optimizer(manifest.spec)
        if origin.planned_updates and not optimizer.rate(origin.updates_before + manifest.spec.steps):
            last = origin.planned_updates - origin.updates_before
            notes.append(f"The schedule that it took over ends at its step {last}. The rate is then 0.")
    if every := manifest.spec.evaluate_every:
        due = metrics[every - 1 :: every]
        if missed := [step.step for step in due if not step.is_scored]:
            notes.append(
                f"{len(missed)} of {len(due)} evaluations are missing, the first at step {missed[0]}: "
                "scoring failed, or those steps were thinned before they were scored."
            )
    return notes


def _notes(spec: Spec, attackers: int, tolerated: int, steps: int, measured: int, void: int) -> list[str]:
    notes = []
    if void:
        notes.append(
            f"The run's convictions are void ({void} in all). Its code {NOT_REPEATABLE}, "
            "so a statement that recomputation contradicts proves nothing."
        )
    if spec.defense.f == "attackers":
        among = f"their mean number in a draw, rounded up, is {spec.attackers_drawn}"
        notes.append(
            f"The defense was told how many attack: {among if spec.is_partial else attackers}. "
            "It assumes as many, or the most that it can."
        )
    if not spec.audit.expel:
        notes.append(
            "With audit.expel = false, convictions are recorded but no worker or input is removed, "
            "so liars cause no stall and the result measures the defense alone."
        )
    if attackers > tolerated and not spec.is_partial:
        notes.append(f"{_limit_of(spec, tolerated)}, and the run has {attackers}.")
    if measured < steps:
        notes.append(
            f"Only the first {measured} of {steps} steps were measured. Resume the run for the rest."
        )
    return notes
