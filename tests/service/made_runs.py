"""Run folders with made-up measurements, of any length, for testing what only reads them."""

import math

import msgspec

from turncoat.protocol.lead import Status
from turncoat.protocol.manifest import Manifest
from turncoat.protocol.statements import NOTHING
from turncoat.results.files import Convicted, Metrics, StepLine
from turncoat.results.summary import summarize
from turncoat.spec import spec_from_dict

AWKWARD = '=1+1 <script>window.hacked=1</script><img src=x> "it\'s" ../a/b $\\frac$ & 名'


def made_metrics(spec, step, accuracy, attackers, convicted_at):
    expelled = spec.audit.expel and step > convicted_at
    striking = [] if expelled else attackers
    caught = striking if step == convicted_at else []
    left_out = [spec.workers - 1] if step % 7 == 0 else []
    honest = spec.workers - len(attackers)
    evaluated = step % 5 == 0 or step == spec.steps
    return Metrics(
        step=step,
        time=1e9 + step,
        step_s=None if step == 1 else 1.0,
        train_loss=0.4 + 2 / math.sqrt(step) + 0.1 * math.sin(step),
        loss=0.5 + 2 / math.sqrt(step) if evaluated else None,
        accuracy=accuracy * (step / spec.steps) ** 0.2 if evaluated else None,
        inputs=honest + len(striking) - len(left_out),
        left_out=left_out,
        honest_admitted=honest - len(left_out),
        honest_possible=honest,
        attackers_admitted=len(striking),
        attackers_possible=len(striking),
        struck=striking,
        uncaught=[] if caught else striking,
        attack_delivered=True,
        attacks_struck=list(range(len(spec.attack))) if striking else [],
        distance=0.1 if striking else 0.0,
        bound=2.0 if striking else 0.0,
        attacker_weight=len(striking) / spec.workers,
        assumed=0,
        peer_audits=2,
        audits_by_peers=2,
        spot_audits=1,
        escalated=bool(caught),
        slices_by_owners=spec.workers,
        caught=caught,
        convicted=[Convicted(worker=worker, step=step, reason="false_input") for worker in caught],
    )


def make_run(folder, accuracy=0.8, state="finished", reason="", convicted_at=4, files=None, **tables):
    """Its first workers attack, from step 1 until they are expelled. Without a state it has no summary."""
    (folder / "bundle").mkdir(parents=True)
    for name in files or {}:
        (folder / "bundle" / name).parent.mkdir(exist_ok=True)
        (folder / "bundle" / name).touch()
    spec = spec_from_dict({"workers": 8, "steps": 20, **tables}, folder / "bundle")
    manifest = Manifest(
        run="made",
        spec=spec,
        size=100,
        arithmetic=1,
        probe=NOTHING,
        model=NOTHING,
        public_keys=[NOTHING] * spec.workers,
        files=files or {},
    )
    (folder / "bundle" / "manifest.json").write_bytes(manifest.encode())
    attackers = list(range(spec.workers // 4)) if spec.attack else []
    metrics = [
        made_metrics(spec, step, accuracy, attackers, convicted_at) for step in range(1, spec.steps + 1)
    ]
    (folder / "metrics.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(metrics))
    if state:
        lines = [
            StepLine(step=m.step, record_hash="ab", model_hash="cd", inputs=m.inputs, time=m.time)
            for m in metrics
        ]
        summary = summarize(
            manifest, bytes(32), attackers, spec.workers // 3, Status(state, reason), lines, metrics
        )
        (folder / "summary.json").write_bytes(msgspec.json.encode(summary))
    return folder
