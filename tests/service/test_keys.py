"""What a cluster's keys and a run's folder let their holder do, and what they do not."""

import shutil
import ssl
import subprocess
import urllib.request
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.serialization import load_pem_private_key
from cryptography.x509.verification import PolicyBuilder, Store
from msgspec.structs import replace

from tests.command import COMMAND
from tests.service.lasting import Lasting
from turncoat import Client
from turncoat.ledger.cluster import generate_keys, load_cluster, write_local_cluster, write_machines
from turncoat.ledger.errors import ClusterError
from turncoat.ledger.trust import certificates, signing
from turncoat.ledger.trust.keys import read_secret, write_keys
from turncoat.protocol.manifest import read_manifest
from turncoat.protocol.statements import Signer, key_seed
from turncoat.queue.access import admin_token
from turncoat.queue.errors import NoToken
from turncoat.system import installation

ADDRESS = "127.0.0.2"  # on which a cluster behaves as on a network


def https_cluster(root, machines=1):
    cluster = Lasting(root)
    file = write_local_cluster(cluster.out, machines)
    write_machines(file, [replace(each, address=ADDRESS) for each in load_cluster(file).machines])
    generate_keys(file)
    return cluster


@contextmanager
def running_node(cluster):
    node = subprocess.Popen([*COMMAND, "node", "--cluster", cluster.out, "--folder", cluster.out / "disk"])
    try:
        cluster.admin.queue()
        yield
    finally:
        node.terminate()
        assert node.wait() == 0


def as_a_browser(url, authority):
    context = ssl.create_default_context(cadata=authority)
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    with urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    ).open(url, timeout=60) as answer:
        return answer.read().decode()


@pytest.mark.parametrize(
    ("addresses", "permitted", "excluded"),
    [
        (["rack1.example.org"], ["rack1.example.org"], ["0.0.0.0/0", "::/0"]),
        (["10.0.0.7"], ["invalid", "10.0.0.7/32"], []),
        (["node0", "10.0.0.7"], ["node0", "10.0.0.7/32"], []),
    ],
)
def test_the_browsers_authority_is_constrained_and_its_key_is_nowhere(
    tmp_path, addresses, permitted, excluded
):
    write_keys(tmp_path, addresses)
    authority = x509.load_pem_x509_certificate((tmp_path / "ca.pem").read_bytes())
    limits = authority.extensions.get_extension_for_class(x509.NameConstraints)
    assert limits.critical
    assert [str(name.value) for name in limits.value.permitted_subtrees] == permitted
    assert [str(name.value) for name in limits.value.excluded_subtrees or []] == excluded
    assert authority.not_valid_after_utc < datetime.now(UTC) + timedelta(days=825)
    served = x509.load_pem_x509_certificate((tmp_path / "https.pem").read_bytes())
    name = x509.DNSName(addresses[0]) if addresses[0][0] != "1" else x509.IPAddress(ip_address(addresses[0]))
    PolicyBuilder().store(Store([authority])).build_server_verifier(name).verify(served, [])

    stored = [data for path in tmp_path.iterdir() if b"PRIVATE KEY" in (data := path.read_bytes())]
    assert authority.public_key() not in [load_pem_private_key(data, None).public_key() for data in stored]
    (tmp_path / "https.pem").unlink()
    write_keys(tmp_path, addresses)  # all that the secret gives
    assert (
        x509.load_pem_x509_certificate((tmp_path / "ca.pem").read_bytes()).public_key()
        != authority.public_key()
    )


def test_browsers_keep_their_authority_until_the_addresses_change_or_it_runs_out(tmp_path, monkeypatch):
    assert [write_keys(tmp_path, each) for each in (["a"], ["a"], ["a", "b"])] == [True, False, True]
    monkeypatch.setattr(certificates, "RENEW_BEFORE", timedelta(days=825))
    assert write_keys(tmp_path, ["a", "b"])


@pytest.mark.cluster
def test_keys_of_an_earlier_release_are_upgraded_in_service_and_rotated_under_a_job(tmp_path):
    cluster = https_cluster(tmp_path)
    keys, file = cluster.out / "keys", cluster.out / "cluster.toml"
    (keys / "machines-ca.pem").replace(keys / "ca.pem")  # as 0.3.3 wrote them
    (keys / "https.pem").unlink()
    with running_node(cluster):
        token, earlier = cluster.admin.add_token("ann"), (keys / "ca.pem").read_text()
        assert as_a_browser(f"{cluster.url()}/ca.pem", earlier) == earlier
        assert "ca.pem is new" in cluster.turncoat("keys", file)
        authority = (keys / "ca.pem").read_text()
        assert as_a_browser(f"{cluster.url()}/ca.pem", authority) == authority != earlier
        [job] = Client(cluster.url(), token, patience_s=120).submit(cluster.spec, ["steps=150"])
        cluster.await_job(job, lambda job: job.step > 0)
        assert "Stop every node" in cluster.turncoat("keys", file, "--rotate", code=2)

    before = {path.name: path.read_bytes() for path in keys.iterdir()}
    old_admin = admin_token(load_cluster(file))
    cluster.turncoat("keys", file, "--rotate")
    assert not any((keys / name).read_bytes() == data for name, data in before.items())
    with running_node(cluster):
        new_fingerprint = cluster.admin.add_token("bob").partition(".")[2]
        assert [each.name for each in cluster.admin.tokens()] == ["bob"]
        for stale in (token, *(f"{old.partition('.')[0]}.{new_fingerprint}" for old in (token, old_admin))):
            with pytest.raises(NoToken):
                Client(cluster.url(), stale).queue()
        assert cluster.admin.wait(job).state == "finished"
        cluster.turncoat("verify", cluster.admin.fetch(job, tmp_path / "fetched"), "--cores", 2)


def signs_for(secret, run):
    manifest, _ = read_manifest(run / "bundle")
    return Signer(key_seed(secret, manifest.run, 0)).public == manifest.public_keys[0]


@pytest.mark.cluster
def test_a_runs_folder_gives_no_workers_key_and_resumes_for_whoever_has_its_secret(experiment, tmp_path):
    flags = ["--machines", 1, "--set", "steps=150"]
    experiment._environment["XDG_STATE_HOME"] = str(tmp_path / "mine")
    experiment.launch(*flags)
    experiment.await_step(2)
    experiment.kill_launched()
    [own] = (tmp_path / "mine").rglob("*.secret")
    secret = read_secret(own)
    assert signs_for(secret, experiment.out) and own.stat().st_mode & 0o077 == 0
    assert not signs_for(read_secret(experiment.out / "keys" / "secret"), experiment.out)

    experiment._environment["XDG_STATE_HOME"] = str(tmp_path / "theirs")
    assert own.name in experiment.run(*flags, code=2)
    shutil.copytree(tmp_path / "mine", tmp_path / "theirs")
    experiment.run(*flags)
    assert experiment.read("summary")["steps"] == 150
    assert not (experiment.out / "keys").exists()
    telltales = [
        secret,
        secret.hex().encode(),
        key_seed(secret, read_manifest(experiment.out / "bundle")[0].run, 0),
    ]
    for path in filter(lambda path: path.is_file(), experiment.out.rglob("*")):
        data = path.read_bytes()
        assert not any(each in data for each in telltales), path


def test_a_user_whose_home_cannot_be_written_keeps_the_secret_elsewhere_or_is_told(tmp_path, monkeypatch):
    (tmp_path / "a file").touch()
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "a file"))
    monkeypatch.setattr(installation, "WITHOUT_A_HOME", tmp_path)
    secret = signing.keep_secret("run")
    [kept] = tmp_path.glob("turncoat-*/run.secret")
    assert read_secret(kept) == secret and kept.parent.stat().st_mode & 0o077 == 0
    monkeypatch.setattr(installation, "WITHOUT_A_HOME", tmp_path / "a file")
    with pytest.raises(ClusterError, match="Set XDG_STATE_HOME"):
        signing.keep_secret("run")
