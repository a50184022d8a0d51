"""What the parts of a host share."""

from collections.abc import Callable
from dataclasses import dataclass

from turncoat.node.arena import Arena
from turncoat.node.crew import Crew, Live
from turncoat.node.frames import Answer
from turncoat.node.hooks import Lab
from turncoat.node.inputs import Inputs
from turncoat.node.threads import Inbox, Pool
from turncoat.protocol.manifest import Manifest


@dataclass
class Services:
    manifest: Manifest
    lab: Lab
    arena: Arena
    inputs: Inputs
    crew: Crew
    inbox: Inbox
    checks: Pool
    fail: Callable[[str], None]

    def report_script_error(self, live: Live, answer: Answer) -> None:
        """An error in a scripted worker is the lab's own. Any other worker's is only its absence."""
        if answer.error and self.lab.script(live.worker):
            step = live.request.claim.step
            self.fail(f"the script of worker {live.worker} raised at step {step}:\n{answer.error}")
