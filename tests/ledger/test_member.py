"""An etcd that cannot serve is refused at once and with the cause, and one that can is reachable."""

import json
import socket
from types import SimpleNamespace

import pytest

from tests.ledger.test_keepers import turncoat
from turncoat.ledger.cluster import Machine
from turncoat.ledger.errors import ClusterError
from turncoat.ledger.quorum.member import MemberProcess, check_etcd, find_etcd


@pytest.fixture
def put_on_path(tmp_path, monkeypatch):
    def put(script):
        (tmp_path / "etcd").write_text(script)
        (tmp_path / "etcd").chmod(0o755)
        monkeypatch.setenv("PATH", str(tmp_path), prepend=":")

    return put


def stand_in(version, unknown_flags):
    refuse = 'echo "flag provided but not defined: $flag" >&2; exit 2'
    loop = f'for flag; do case "$flag" in {unknown_flags}) {refuse};; esac; done'
    return f"#!/bin/sh\n{loop}\necho etcd Version: {version}\n"


@pytest.mark.parametrize(("version", "unknown"), [("3.5.21", "--peer-skip*"), ("3.7.4", "--experimental*")])
def test_each_release_gets_the_flags_that_it_knows(put_on_path, version, unknown):
    put_on_path(stand_in(version, unknown))
    check_etcd(3)


@pytest.mark.parametrize(
    ("script", "cause"),
    [
        (stand_in("3.7.9", "--max-wals*"), "not defined: --max-wals"),
        (stand_in("3.8.0", "--max-snapshots*"), "before 3.8"),
        ("\x7fELF of another processor", "cannot be run: Exec format error"),
    ],
)
def test_the_cause_is_named(put_on_path, script, cause):
    put_on_path(script)
    with pytest.raises(ClusterError, match=cause):
        check_etcd(3)


def test_the_real_etcd_parses_its_flags_before_it_tells_its_version(put_on_path):
    put_on_path(f'#!/bin/sh\n[ $# = 1 ] || set -- "$@" --no-such-flag\nexec {find_etcd()} "$@"\n')
    with pytest.raises(ClusterError, match="no-such-flag"):
        check_etcd(3)


def test_the_cause_is_the_fatal_line_whatever_other_threads_log_after_it(tmp_path):
    lines = [{"level": level, "msg": level, "error": "why"} for level in ("fatal", "warn")]
    (log := tmp_path / "etcd.log").write_text("\n".join(map(json.dumps, lines)))
    assert MemberProcess.last_words(SimpleNamespace(log_path=log)) == "fatal: why"


@pytest.mark.cluster
def test_up_names_the_cause_when_etcd_keeps_failing(put_on_path, tmp_path):
    put_on_path(f'#!/bin/sh\nexec {find_etcd()} "$@" --cert-file=/no/such/file\n')
    result = turncoat("up", "--cluster", tmp_path / "lab", "--machines", 3)
    assert result.returncode == 2
    assert "etcd fails to start" in result.stderr and "/no/such/file" in result.stderr
    assert not (tmp_path / "lab/up.pid").exists()


@pytest.mark.parametrize(
    ("address", "number", "bound"),
    [
        ("rack1", "127.0.1.1", "0.0.0.0"),
        ("rack1.example.org", "127.0.0.1", "0.0.0.0"),
        ("rack1", "192.0.2.7", "192.0.2.7"),
        ("localhost", "127.0.0.1", "127.0.0.1"),
        ("127.0.1.1", "127.0.1.1", "127.0.1.1"),
    ],
)
def test_a_name_that_is_loopback_only_here_does_not_shut_the_others_out(monkeypatch, address, number, bound):
    monkeypatch.setattr(socket, "gethostbyname", lambda _: number)
    assert Machine(address=address).listen_address() == bound
