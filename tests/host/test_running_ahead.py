"""Real hosts that run several steps ahead of verdicts and commits end with the bits of a simulation."""

import pytest

pytestmark = pytest.mark.cluster

# So the run stalls unless two more steps are sealed.
HELD_BACK = """
import sys

if "host_main" in " ".join(sys.orig_argv) or "starter" in " ".join(sys.orig_argv):
    import asyncio
    from turncoat.host.real_ports import RealPorts
    from turncoat.protocol.messages import Heard, Recomputed, Report, Seal, Stored

    real, steps = RealPorts._on_message, {}
    VERDICTS = Heard | Recomputed | Report
    HELD = {3: VERDICTS, 7: Stored, 11: VERDICTS, 17: VERDICTS}

    def on_message(self, machine, message):
        if isinstance(message, Seal):
            steps[message.ticket] = message.step
        step = steps.get(getattr(message, "ticket", None)) or getattr(message, "step", 0)
        if isinstance(message, HELD.get(step, ())) and max(steps.values()) < step + 2:
            asyncio.get_running_loop().call_later(0.01, on_message, self, machine, message)
        else:
            real(self, machine, message)
            if isinstance(message, HELD.get(step, ())):
                print(f"held back in step {step}", file=sys.stderr, flush=True)

    RealPorts._on_message = on_message
"""
ATTACKS = "{name='alie', ids=[0, 1], from_step=%d}, {name='bad_owner', ids=[9], from_step=11}"
FALSE_INPUT = "{name='sign_flip', ids=[14], from_step=17}"


@pytest.mark.parametrize(("expel", "alie_from"), [("false", 1), ("true", 18)])
def test_late_verdicts_and_commits_change_no_bit(experiment, expel, alie_from):
    sets = "workers=16", "steps=22", "exchange.late=wait", "audit.peers=4", "audit.spot=16"
    attacks = f"attack=[{ATTACKS % alie_from}, {FALSE_INPUT}]"
    flags = [f"--set={each}" for each in (*sets, f"audit.expel={expel}", attacks)]
    experiment.plant(HELD_BACK)
    experiment.run(*flags, "--machines=3")
    logs = "".join(path.read_text() for path in experiment.out.rglob("host.log"))
    assert all(f"held back in step {step}\n" in logs for step in (3, 7, 11, 17)) and "Traceback" not in logs
    summary = experiment.read("summary")
    assert sorted(each["worker"] for each in summary["convicted"]) == [0, 1, 9, 14]
    assert summary["model_hash"] == experiment.simulated_hash(*flags)
    experiment.turncoat("verify", experiment.out, "--cores", 2)
