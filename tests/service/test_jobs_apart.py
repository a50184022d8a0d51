"""Jobs on machines of different addresses end as their simulations do, and verify.

Between them they have every built-in attack, rule and stage, each encoding, precision and exchange, and odd
numbers of workers on both sides of 128 and 256, where groups and the sums' units change.
"""

from typing import get_args

import pytest
import tomli_w

from tests.service.apart import nodes_apart
from tests.service.lasting import SPEC
from turncoat.defenses import RULES, STAGES
from turncoat.lab.attacks import ATTACKS
from turncoat.spec.schema import Precision


def job(workers, defense, *attacks, steps=4, expel=False, **exchange):
    """A quarter of the workers attack, on all machines alike."""
    tables = [{"name": each} if isinstance(each, str) else each for each in (defense, *attacks)]
    bad = range(1, workers, 4)
    return SPEC | {
        "workers": workers,
        "steps": steps,
        "model": {"hidden": [150, 100]},
        "defense": tables[0],
        "attack": [{"ids": [*bad[k :: len(attacks)]]} | table for k, table in enumerate(tables[1:])],
        "audit": SPEC["audit"] | {"peers": 4, "expel": expel},
        "exchange": {"late": "wait", "encoding": "int8", **exchange},
    }


def named(name, **settings):
    return {"name": name, **settings}


CANCELLING = [named("gaussian", mean=mean, sigma=0, ids=[at]) for mean, at in ((1e12, 0), (-1e12, 12))]
SMALL = [
    job(17, "centered_clip", "fang_krum", "label_flip", precision="exact"),
    job(13, named("norm_clip", radius=1e13), *CANCELLING, "ipm", path="sums", precision="short"),
    job(13, "median", "fang_trim", "bad_owner", "rush"),
    job(17, named("trimmed_mean", before=["nnm"]), named("alie", z="tuned"), "sign_flip", encoding="float32"),
    job(13, named("mean_around_median", before=["bucketing"]), "mimic", "false_accuser", "flood"),
    job(13, named("geometric_median", scope="slice", tolerance=0.8), "random_direction", "equivocate"),
    job(17, named("multi_krum", before=["arc"]), named("min_max", direction="sign"), "cover_up", expel=True),
    job(19, named("bulyan", before=["norm_clip"]), "sleeper", "not_finite"),
    job(13, "fltrust", "backdoor", named("delayed", delay=2)),
    job(13, "foolsgold", "center", "slow", encoding="float32"),
    job(13, "dnc", "min_max"),
    job(13, "flame", "alie", steps=3),
    job(13, named("fldetector", window=1, from_step=3, rule="median"), "sign_flip"),
    job(13, "rlr", "ipm", steps=3),
    job(13, "signguard", named("ipm", factor="tuned")),
    # No step has its quorum without all who answer, so nobody can be late.
    job(7, "caf", named("silent", ids=[0, 3]), named("withhold", ids=[6]), steps=2, late="drop"),
    job(13, named("mean", weights="examples"), named("dba", size=1), "neurotoxin", steps=3),
]
LARGE = [
    job(127, "mean", named("min_sum", direction="sign"), path="sums", precision="grid"),
    job(129, named("centered_clip", scope="slice"), "rop", path="sums", precision="grid"),
    job(255, "centered_clip", "alie", path="sums", precision="grid"),
    job(257, named("krum", scope="slice"), "fang_krum", steps=3),
]
BATCHES = [*(SMALL[first::3] for first in range(3)), LARGE[:2], LARGE[2:3], LARGE[3:]]


def test_the_jobs_leave_nothing_out():
    jobs = [each for batch in BATCHES for each in batch]
    assert {table["name"] for each in jobs for table in each["attack"]} == {*ATTACKS}
    assert {each["defense"]["name"] for each in jobs} == {*RULES}
    assert {stage for each in jobs for stage in each["defense"].get("before", [])} == {*STAGES}
    assert {each["exchange"].get("precision") for each in jobs} >= {*get_args(Precision)}


@pytest.mark.cluster
@pytest.mark.parametrize(
    "batch", BATCHES, ids=lambda jobs: "+".join(each["defense"]["name"] for each in jobs)
)
def test_jobs_end_as_simulated(tmp_path, batch):
    with nodes_apart(tmp_path) as cluster:
        for spec in batch:
            cluster.spec.write_text(tomli_w.dumps(spec))
            assert "fail their checksum" not in cluster.assert_as_simulated()
