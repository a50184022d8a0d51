"""A run of `simulate` from its folder to its summary, in its clean process.

While the pool computes a step's inputs, a thread stores and scores the step before. A resumed run
gets its state and its workers' momenta back by replay.
"""

import secrets
import shutil
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from turncoat.bundle.bundle import AUDIT_KEY_BYTES, with_audit_key
from turncoat.ledger.backlog import first_needed, most_unscored
from turncoat.ledger.files.history import FolderHistory
from turncoat.ledger.files.items import StepFiles
from turncoat.ledger.files.store import Store, store_folder
from turncoat.ledger.files.versions import stored_version
from turncoat.process.clean_process import CannotReproduce, Crashed, Killed, busy_with, tell
from turncoat.protocol.audit import NotRepeatable
from turncoat.protocol.lead import Status
from turncoat.protocol.manifest import planned_ends, read_manifest
from turncoat.protocol.ports import Version
from turncoat.protocol.statements import key_seed
from turncoat.replay.branching import build_any_bundle
from turncoat.replay.engine import Engine
from turncoat.results.events import FILE_NAME as EVENTS_FILE
from turncoat.results.events import conviction_event, log_event
from turncoat.results.files import BUNDLE, STATUS_FILE, Summary, write_status
from turncoat.results.score import Scorer
from turncoat.simulate.local_ports import LocalPorts
from turncoat.simulate.resuming import resume
from turncoat.simulate.states import RUN_ID, announce, conclude
from turncoat.simulate.voices import Voices
from turncoat.spec import PluginError, Spec, SpecError
from turncoat.spec.errors import Hindered
from turncoat.spec.layout import Bytes
from turncoat.spec.seeds import derive
from turncoat.system.files import as_bytes
from turncoat.system.processes.starter import fork_starter
from turncoat.training.task import WAVERS

POLL_S = 0.01


class Simulation:
    def __init__(
        self, spec: Spec, base: Path, out: Path, cores: int, source: Path | None, stopped: Callable[[], bool]
    ) -> None:
        self._out, self._bundle, self._stopped = out, out / BUNDLE, stopped
        self._cores = cores
        secret = derive(spec.seed, "simulated cluster")  # so that the records, too, follow from the spec
        self._is_new = not self._bundle.exists()
        if self._is_new:
            keyed = with_audit_key(spec, spec.audit.key or secrets.token_hex(AUDIT_KEY_BYTES))
            build_any_bundle(keyed, base, self._bundle, RUN_ID, secret, source, is_loaded_next=True)
        self._manifest, genesis = read_manifest(self._bundle)
        self._spec = self._manifest.spec
        self._keys = [key_seed(secret, RUN_ID, worker) for worker in range(spec.workers)]
        self._store = Store(store_folder(out / "machines" / "0", RUN_ID), genesis, self._spec.storage)
        self._history = FolderHistory(out)
        self._head, _ = self._store.head()
        self._scored = 0  # the last step whose lines are known to be durable
        announce(out, "starting", self._head)

    def run(self) -> Summary:
        fork_starter()  # for the scorer's processes, which then need not import PyTorch
        voices = Voices(self._keys)
        with ExitStack() as stack:
            try:
                engine = stack.enter_context(self._engine(voices))
                if not self._is_new:
                    engine.require_run_s_bits()
            except CannotReproduce as error:
                raise SpecError("--out", f"this run cannot be resumed here: {error}.") from error
            scorer = Scorer(self._out, waits_for_disk=False)
            scorer.catch_up(self._history)
            status = self._attempt(engine, voices, scorer)
        self._store.close()
        scorer.catch_up(self._history)
        for conviction in status.convictions:
            log_event(self._out, conviction_event(conviction))
        with busy_with("scoring the last steps"):
            summary = conclude(self._out, scorer, status.state, status.reason)
        self._store.thin(self._store.logged, scorer.measured, ended=summary.state != "stopped")
        self._store.close()
        tell(scorer.latest)
        return summary

    def _engine(self, voices: Voices) -> Engine:
        """A new run's model is loaded from its frozen files for the first time, which is its last check."""
        try:
            return Engine(self._manifest, self._bundle, self._cores, voices.join)
        except (CannotReproduce, PluginError) as error:
            if not (self._is_new and self._spec.has_own_gradient):
                raise
            self._store.close()
            for name in STATUS_FILE, EVENTS_FILE:
                (self._out / name).unlink()
            for folder in self._out / "machines", self._bundle:
                shutil.rmtree(folder, ignore_errors=True)
            if isinstance(error, PluginError):
                raise
            raise PluginError(WAVERS) from error

    def _attempt(self, engine: Engine, voices: Voices, scorer: Scorer) -> Status:
        try:
            with busy_with("replaying the last steps, to resume"):
                head = self._resume(engine)
            announce(self._out, "running", self._head)
            return self._play(engine, voices, head, scorer)
        except Killed:
            raise  # the caller begins again
        except Hindered as error:
            return Status("stopped", str(error))
        except (NotRepeatable, PluginError, SpecError, Crashed, OSError) as error:
            return Status("failed", str(error))

    def _resume(self, engine: Engine) -> Version:
        history, head = self._history, self._head
        version = stored_version(self._spec, self._bundle, history, head)
        assert version is not None  # the checkpoint is never thinned
        workers = range(self._spec.workers if head < self._spec.steps else 0)
        momenta = set(workers) - version.chain_state.expelled(self._spec)
        resume(engine, self._out, head, momenta, self._stopped)
        return version._replace(state=engine.state)

    def _play(self, engine: Engine, voices: Voices, head: Version, scorer: Scorer) -> Status:
        storing: list[Future[None]] = []

        def must_stop() -> bool:
            return self._stopped() or scorer.failure is not None

        def await_store() -> None:
            if storing:
                storing.pop().result()

        def append(files: StepFiles, inputs: dict[bytes, Bytes]) -> None:
            await_store()
            storing.append(writer.submit(self._commit, files, inputs, scorer))
            if inputs:
                await_store()  # they lie in the engine's slots, which later steps reuse
            tell(scorer.latest)

        with ThreadPoolExecutor(1, "store") as writer:
            try:
                return LocalPorts(engine, voices, head, append, must_stop, planned_ends(self._bundle)).run()
            finally:
                await_store()

    def _commit(self, files: StepFiles, inputs: dict[bytes, Bytes], scorer: Scorer) -> None:
        storage = self._spec.storage
        if first_needed(storage, scorer.measured) > first_needed(storage, self._scored):
            self._scored = scorer.sync_lines()
        self._store.append(files, inputs, self._scored)
        scorer.catch_up(self._history)
        most = most_unscored(storage, as_bytes(files.aggregate).nbytes, is_simulated=True)
        while self._store.logged - scorer.measured >= most and not (self._stopped() or scorer.failure):
            if stuck := scorer.stuck:
                raise OSError(stuck)
            time.sleep(POLL_S)
        write_status(self._out, "running", self._store.logged)
