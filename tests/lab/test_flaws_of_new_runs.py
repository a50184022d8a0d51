from msgspec.structs import replace

from tests.lab.small_runs import small_spec
from turncoat.bundle.bundle import build_bundle
from turncoat.process.clean_process import run_apart


def test_no_run_begins_with_the_flaw_that_would_fail_its_first_step(tmp_path):
    spec = small_spec(tmp_path, defense={"name": "krum", "scope": "slice"})
    inherited = replace(spec, flaws=["slices_at_hand", "drowned_neighbours"])
    manifest = run_apart(build_bundle, inherited, tmp_path, tmp_path / "bundle", "run", bytes(32))
    assert manifest.spec.flaws == ["drowned_neighbours"]
