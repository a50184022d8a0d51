"""Real nodes on this computer, each with its own disk and its own copy of the cluster file."""

import shutil
import subprocess
from contextlib import closing, contextmanager, suppress

from tests.command import COMMAND
from tests.service.lasting import Lasting
from tests.support import assert_no_traceback, eventually
from turncoat import Client
from turncoat.ledger import known_keepers
from turncoat.ledger.cluster import load_cluster, write_local_cluster
from turncoat.ledger.errors import ClusterError, Unavailable
from turncoat.ledger.etcd import Etcd
from turncoat.ledger.replication.health import problems_now
from turncoat.queue.files.readiness import file_problems
from turncoat.queue.keeper_change import set_keepers


class OwnFiles(Lasting):
    def __init__(self, root, machines, keepers):
        super().__init__(root)
        self.root, self.machines, self.nodes = root, range(machines), {}
        self.file = write_local_cluster(self.out, machines, cores=2 * machines, keepers=keepers)
        for machine in self.machines:
            shutil.copytree(self.out, root / f"etc{machine}")

    @property
    def admin(self):
        return Client(self.file, patience_s=120)

    def disk(self, machine):
        return self.root / f"disk{machine}"

    def start_nodes(self, *machines):
        for machine in machines:
            flags = [f"--cluster={self.root}/etc{machine}/cluster.toml", f"--folder={self.disk(machine)}"]
            with (self.root / f"node{machine}.log").open("ab") as log:
                command = [*COMMAND, "node", *flags, f"--machine={machine}"]
                self.nodes[machine] = subprocess.Popen(command, env=self._environment, stdout=log, stderr=log)

    def end_nodes(self, *machines, kill=True):
        for machine in machines:
            self.nodes[machine].kill() if kill else self.nodes[machine].terminate()
        for machine in machines:
            self.nodes.pop(machine).wait()

    def wipe(self, machine):
        """Its node's children may still be dying."""
        eventually(lambda: shutil.rmtree(self.disk(machine), True) or not self.disk(machine).exists())

    def copy_file(self):
        for machine in self.machines:
            shutil.copy(self.file, self.root / "copy").replace(self.root / f"etc{machine}/cluster.toml")

    def set_keepers(self, keepers):
        def is_taken():
            try:
                set_keepers(load_cluster(self.file), keepers)
            except ClusterError as error:
                assert any(words in str(error) for words in ("not all are ready", "do not answer", "again"))
                return False
            return True

        eventually(is_taken)

    def seen(self):
        """The keepers and etcd's voters, once it answers."""

        def look():
            known_keepers.ask_around(cluster := load_cluster(self.file))
            with suppress(Unavailable), closing(Etcd(cluster)) as store:
                voters = sorted(each.name for each in store.members() if not each.is_learner)
                return known_keepers.learn(cluster, store), voters

        return eventually(look)

    def await_keepers(self, keepers):
        """As `turncoat keepers` does. Its word must be true at once."""

        def are_ready():
            problems = problems_now(cluster := load_cluster(self.file), lambda ks: file_problems(cluster, ks))
            return not any(problems.values())

        eventually(are_ready)
        known, voters = self.seen()
        assert (known.everyone, voters) == (keepers, [f"keeper-{keeper}" for keeper in keepers])


@contextmanager
def own_files(root, machines, keepers):
    lab = OwnFiles(root, machines, keepers)
    try:
        lab.start_nodes(*lab.machines)
        yield lab
    finally:
        lab.end_nodes(*lab.nodes)
    eventually(lambda: not lab.survivors())
    for path in [*root.glob("*.log"), *root.glob("disk*/*.log")]:
        assert_no_traceback(path.read_text(), path.name)
