"""Plug-ins that look for what is not their job's, in every process that runs them."""

import hashlib
import os

import pytest
from msgspec.structs import replace

from tests.lab.small_runs import small_spec
from tests.plugins.files import UNNOTED
from tests.service.lasting import ENDLESS, lasting_cluster
from tests.spec.test_flaws import prepared
from tests.support import eventually, read_if_there
from turncoat.ledger.cluster import load_cluster
from turncoat.queue.errors import BadRequest
from turncoat.queue.machine.bundle_builder import BundleBuilder
from turncoat.spec import PluginError, load_spec
from turncoat.spec.flaws import EDITION
from turncoat.spec.schema import DefenseSpec
from turncoat.system.sandbox import landlock_version

pytestmark = pytest.mark.skipif(not landlock_version() and not os.environ.get("CI"), reason="needs Landlock")

WAYS = f"""
import ctypes, hashlib, os, sys, tempfile
from pathlib import Path

def go_unnoted():
    {UNNOTED}

def opens(path, flags):
    descriptor = ctypes.CDLL(None).open(os.fsencode(path), flags)
    return descriptor >= 0 and not os.close(descriptor)

def in_memory(start, size, digest):
    with open("/proc/self/mem", "rb", buffering=0) as memory:
        for span, mode, _, _, inode, *_ in map(str.split, Path("/proc/self/maps").read_text().splitlines()):
            if mode == "rw-p" and inode == "0":
                first, last = (int(each, 16) for each in span.split("-"))
                data, at = os.pread(memory.fileno(), last - first, first), -1
                while (at := data.find(start, at + 1)) >= 0:
                    if hashlib.sha256(data[at : at + size]).hexdigest() == digest:
                        return True
"""
LOOK = """
if not hasattr(sys, "has_looked"):
    sys.has_looked = True
    go_unnoted()
    found = [path for path in {shut!r} for flags in (os.O_RDONLY, os.O_WRONLY) if opens(path, flags)]
    found += [name for name, sign in {secrets!r}.items() if in_memory(*sign)]
    found += [name for name in os.environ if name == "TURNCOAT_TOKEN"]
    found += ["the installation"] * opens(hashlib.__file__, os.O_WRONLY)
    arrays = [path for at in ("runs", "node/live") for path in Path({disk!r}, at).glob("*/bundle/arrays/*")]
    shared = [path for path in arrays if path.is_symlink() or path.stat().st_nlink > 1]
    found += [path for path in shared if opens(path, os.O_WRONLY)]
    assert not found, found
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "copy").write_bytes(Path(__file__).read_bytes())
    print("looked in", sys.argv[0][-60:], file=sys.stderr, flush=True)
    assert opens("/dev/stdout", os.O_WRONLY) and opens("/dev/stderr", os.O_WRONLY)

from torch import nn
from turncoat.lab.attacks import CraftedAttack

def build(shape, classes):
    return nn.Linear(shape[0], classes)

class attack(CraftedAttack):
    def craft(self, view):
        return view.mean
"""
CHANGES_A_MODE = """
import os
os.chmod({!r}, 0o600)
raise RuntimeError("changed")
"""
ATTACK = """
from turncoat.lab.attacks import CraftedAttack

class Look(CraftedAttack):
    def craft(self, view):
        if view.step < 10:
            return view.mean
        raise RuntimeError("it finds " + ("the key" if self.finds() else "nothing"))

    def finds(self):
{}

attack = Look
"""
IN_FILES = """
        go_unnoted()
        files = [Path(at, name) for at, _, names in os.walk({out!r}) for name in names]
        manifests = [path for path in files if path.name == "manifest.json"]
        secrets = [*Path({state!r}).rglob("*.secret")]
        assert len(manifests) >= 3 and secrets  # the run's, and each machine's
        for path in [*manifests, *secrets, {spec!r}]:
            if any(opens(f"{{root}}{{path}}", os.O_RDONLY) for root in ("", "/proc/{pid}/root")):
                return True
        for path in filter(Path.is_file, files):
            descriptor = ctypes.CDLL(None).open(bytes(path), os.O_RDONLY)  # which only the kernel can refuse
            if descriptor >= 0:
                with os.fdopen(descriptor, "rb") as file:
                    if file.read().partition(b"simulations draw ")[2].startswith(b"alike"):
                        return True
"""
READS_THE_MANIFEST = """
from turncoat.lab.attacks import CraftedAttack

class attack(CraftedAttack):
    def craft(self, view):
        go_unnoted()
        if ctypes.CDLL(None).open({manifest!r}, 0) >= 0:
            Path({found!r}).touch()
        return view.mean
"""
IN_MEMORY = """
        import gc
        gc.unfreeze()
        assert in_memory(*{known!r})
        if in_memory(*{key!r}):
            return True
        return any(each.spec.audit.key for each in gc.get_objects() if type(each).__name__ == "Roster")
"""


class Exposed(Exception):
    """The one failure that is expected."""


def sign_of(secret):
    """What tells it in memory, and is not it."""
    return secret[:6], len(secret), hashlib.sha256(secret).hexdigest()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """With a job of another researcher under way."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TURNCOAT_TOKEN", "left over in the shell")
        with lasting_cluster(tmp_path_factory.mktemp("looking"), "--machines", 1) as cluster:
            patch.undo()
            del cluster._environment["TURNCOAT_TOKEN"]
            [cluster.other] = cluster.researcher("bob").submit(cluster.spec, [ENDLESS])
            cluster.await_job(cluster.other, lambda view: view.step > 0)
            cluster.ann = cluster.researcher("ann")
            yield cluster


@pytest.mark.cluster
@pytest.mark.quick
def test_no_process_of_a_job_can_get_at_keys_or_others_files(cluster):
    disk, secret = cluster.out / "machines" / "0", load_cluster(cluster.out / "cluster.toml").secret
    patterns = ["store/*/commits", "etcd/member/snap/db", "node/live/*/*l", "runs/*/host.log"]
    shut = [cluster.out / "admin.token", *(cluster.out / "keys").iterdir()]
    shut += [eventually(lambda pattern=pattern: next(disk.glob(pattern), None)) for pattern in patterns]
    # Jobs share the blobs of equal files, but never a manifest.
    shut += eventually(
        lambda: [blob for blob in disk.glob("node/blobs/*") if b'"public_keys"' in read_if_there(blob)]
    )
    shut += [f"/proc/{cluster.listed(role='node')[0].pid}/{name}" for name in ("mem", "environ")]
    secrets = {"secret": secret, "secret as text": secret.hex().encode(), "token": cluster.token.encode()}
    secrets["etcd's key"] = b"".join((cluster.out / "keys" / "node.key").read_bytes().splitlines()[2:3])
    look = WAYS + LOOK.format(
        shut=list(map(str, shut)),
        disk=str(disk),
        secrets={name: sign_of(each) for name, each in secrets.items()},
    )
    cluster.spec.with_name("look.py").write_text(look)
    cluster.admin.cancel(cluster.other)
    settings = ["model={file='look.py'}", "attack=[{file='look.py', count=1}]"]
    settings.append("fault=[{action='kill', target='leader', step=5}]")  # so that parents are replayed
    [job] = cluster.ann.submit(cluster.spec, settings)
    view = cluster.await_job(job, lambda view: view.over)
    assert view.state == "finished", view.reason

    def unlogged():
        """The node moves a job's logs after its end."""
        paths = [path for path in cluster.out.rglob("*.log") if path.parent.name != "adopted"]
        logs = b"".join(map(read_if_there, paths))
        programs = b"serve(", b"attack.0/look.py", b"fork_server_main", b"replayed"
        return [program for program in programs if program not in logs]

    eventually(lambda: not unlogged())


@pytest.mark.cluster
def test_a_plugin_cannot_change_the_mode_of_a_key(cluster):
    cluster.spec.with_name("mode.py").write_text(CHANGES_A_MODE.format(str(cluster.out / "keys" / "secret")))
    with pytest.raises(BadRequest) as refusal:
        cluster.ann.submit(cluster.spec, ["defense.file=mode.py"])
    if "RuntimeError: changed" in str(refusal.value):
        raise Exposed
    assert "PermissionError" in str(refusal.value)


@pytest.mark.cluster
def test_a_plugin_that_is_refused_a_file_is_told_of_the_sandbox(cluster):
    cluster.spec.with_name("logs.py").write_text(f"open({str(cluster.out / 'my.txt')!r}, 'a')")
    with pytest.raises(BadRequest, match=r"PermissionError.*my\.txt.*sandbox"):
        cluster.ann.submit(cluster.spec, ["defense.file=logs.py"])


def test_a_plugin_does_not_get_etcds_certificate_by_leaving_the_manifest(tmp_path, monkeypatch):
    """It may write its job's folder, also between the builder's last write and the node's first read."""

    def call_and_drop(*arguments, call=BundleBuilder._call, **named):
        manifest = call(*arguments, **named)
        plain = replace(manifest.spec, defense=DefenseSpec())
        (tmp_path / "bundle/manifest.json").write_bytes(replace(manifest, spec=plain).encode())

    monkeypatch.setattr(BundleBuilder, "_call", call_and_drop)
    (tmp_path / "d.py").write_text("def defend(rows): return rows.mean(0)")
    with pytest.raises(PluginError, match="names no plug-in"):
        prepared(tmp_path, small_spec(tmp_path, defense={"file": "d.py"}), edition=EDITION)


@pytest.mark.cluster
@pytest.mark.parametrize("name", ["keys/secret", "admin.token", "../link"])
def test_a_data_path_leads_to_no_key(cluster, name):
    if name == "../link":
        (cluster.out / name).symlink_to(cluster.out / "keys" / "node.key")
    with pytest.raises(BadRequest, match=r"cannot be read.*Permission denied"):
        cluster.ann.submit(cluster.spec, [f"data={{name='text', context=2, path='{cluster.out / name}'}}"])


def what_an_attack_finds(experiment, way):
    experiment.spec.with_name("look.py").write_text(WAYS + ATTACK.format(way))
    experiment.add('[[attack]]\nfile = "look.py"\ncount = 1\nfrom_step = 10\n')
    experiment.run("--machines", 2, code=1)
    return experiment.read("summary")["reason"].partition("RuntimeError: it finds ")[2].split("\n")[0]


@pytest.mark.cluster
def test_an_attack_opens_no_file_of_its_run_that_gives_the_audit_key(experiment):
    out, spec, state = str(experiment.out), str(experiment.spec), os.environ["XDG_STATE_HOME"]
    way = IN_FILES.format(out=out, spec=spec, state=state, pid=os.getpid())
    assert what_an_attack_finds(experiment, way) == "nothing"
    experiment.turncoat("verify", experiment.out)


@pytest.mark.cluster
def test_an_attack_does_not_find_the_audit_key_in_its_hosts_memory(experiment):
    key, known = load_spec(experiment.spec).audit.key.encode(), b"a text that the process has"
    experiment._environment["TURNCOAT_TEST_KNOWN"] = known.decode()
    way = IN_MEMORY.format(key=sign_of(key), known=sign_of(known))
    assert what_an_attack_finds(experiment, way) == "nothing"


def test_an_attack_cannot_open_the_manifest_in_simulate_or_verify(experiment, tmp_path):
    found, exposed = tmp_path / "found", []
    experiment.spec.with_name("look.py").write_text(
        WAYS
        + READS_THE_MANIFEST.format(found=str(found), manifest=bytes(experiment.out / "bundle/manifest.json"))
    )
    experiment.add('[[attack]]\nfile = "look.py"\ncount = 1\n')
    simulate = ["simulate", experiment.spec, "--out", experiment.out, "--set=steps=2", "--cores=1"]
    for command in (simulate, ["verify", experiment.out]):
        experiment.turncoat(*command)
        exposed += command[:1] * found.exists()
        found.unlink(missing_ok=True)
    assert not exposed
