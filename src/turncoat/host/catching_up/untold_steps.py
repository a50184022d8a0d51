"""The steps that a host has adopted, and that its workers have yet to hear of."""

from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from turncoat.protocol.ports import Version
from turncoat.worker.adoptions import Bulletin, Rejoin, log_rejoin

MOST_STEPS = 4096  # workers whose host was left out of more rejoin, wherever they were


class UntoldSteps:
    def __init__(self, bulletin: Bulletin, post: Callable[[Version], None], folder: Path) -> None:
        """`post` puts a step on the bulletin. The `folder` has the workers' logs."""
        self._bulletin, self._post, self._folder = bulletin, post, folder
        self._versions: deque[Version] = deque(maxlen=MOST_STEPS)
        self._writer = ThreadPoolExecutor(1, "rejoin")

    def add(self, version: Version) -> None:
        self._versions.append(version._replace(state=None))

    def tell(self, moved_at: int) -> None:
        """For `Ports.tell_workers`."""
        versions = list(self._versions)
        self._versions.clear()
        passed = max(sum(each.chain_state.step <= moved_at for each in versions), len(versions) == MOST_STEPS)
        if passed and self._bulletin.step is not None:
            del versions[: passed - 1]
            self._writer.submit(log_rejoin, self._folder, Rejoin(versions[0].chain_state.step))
            self._bulletin.step = None
        for version in versions:
            self._post(version)

    def tell_the_rest(self) -> None:
        """For a host that ends, and so will not learn where its workers were."""
        if self._versions:
            self.tell(self._versions[-1].chain_state.step)
        self._writer.shutdown()
