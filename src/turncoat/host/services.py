"""What the parts of a host share."""

from dataclasses import dataclass

from turncoat.exchange.threads import Inbox
from turncoat.host.requests.inputs import Inputs
from turncoat.host.requests.workers import Workers
from turncoat.protocol.manifest import Manifest
from turncoat.worker.arena import Arena
from turncoat.worker.hooks import Lab


@dataclass
class Services:
    manifest: Manifest
    lab: Lab
    arena: Arena
    inputs: Inputs
    host_workers: Workers
    inbox: Inbox
