"""Something else may listen at an address of a local cluster, as at that of a removed machine."""

import threading
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from tests.service.lasting import lasting_cluster
from tests.support import eventually
from turncoat import Client
from turncoat.ledger.cluster import Machine, read_machines, write_local_cluster, write_machines
from turncoat.ledger.local.moving import refresh_local_cluster
from turncoat.queue.errors import NotFound, NoToken, RequestError

ANSWER = (200, '{"machines": [], "quorum": true}')
BUSY, REFUSED = (503, '{"error": "not now"}'), (401, '{"error": "no such token"}')
STRANGERS = {"another cluster": REFUSED, "a page": (200, "<html>"), "no page": (404, "<html>")}


@pytest.fixture
def serve():
    """Starts a server that gives its answers in turn, and the last one ever after. Returns its address."""

    def start(name, *answers):
        left = list(answers)

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                status, body = left.pop(0) if left[1:] else left[0]
                self.send_response(status)
                if name:
                    self.send_header("Turncoat-Cluster", name)
                self.end_headers()
                self.wfile.write(body.encode())

        server = servers.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        servers.callback(server.shutdown)
        return f"127.0.0.1:{server.server_port}"

    with ExitStack() as servers:
        yield start


@pytest.mark.parametrize("stranger", STRANGERS)
@pytest.mark.parametrize("is_first", [True, False])
def test_a_stranger_does_not_speak_for_a_cluster_that_is_busy(serve, stranger, is_first):
    addresses = [serve("theirs", STRANGERS[stranger]), serve("ours", BUSY, ANSWER, BUSY, ANSWER)]
    client = Client(",".join(addresses if is_first else addresses[::-1]), "a token", patience_s=120)
    assert client.machines() == client.machines() == []


@pytest.mark.parametrize("status", [400, 403, 404])
def test_nor_does_another_program_whose_errors_look_like_a_nodes(serve, status):
    addresses = [serve("", (status, '{"error": "Not Found"}')), serve("ours", ANSWER)]
    assert Client(",".join(addresses), "a token", patience_s=120).machines() == []


def test_a_node_of_0_8_0_sends_no_name_and_is_believed(serve):
    addresses = [serve("", ANSWER, (404, '{"error": "no such job"}'), ANSWER), serve("", BUSY)]
    with pytest.raises(NotFound, match="no such job"):
        Client(",".join(addresses), "a token", patience_s=120).job("1")


def test_one_node_of_the_cluster_is_enough_to_refuse_a_token(serve):
    addresses = [serve("ours", ANSWER, REFUSED), serve("ours", BUSY), serve("ours", BUSY)]
    client = Client(",".join(addresses), "a token", patience_s=120)
    client.machines()
    with pytest.raises(NoToken, match="no such token"):
        client.machines()


@pytest.mark.parametrize("stranger", STRANGERS)
def test_an_address_with_only_a_stranger_is_an_error(serve, stranger):
    with pytest.raises(RequestError, match=r"no such token|does not answer like") as raised:
        Client(serve("theirs", STRANGERS[stranger]), "a token", patience_s=120).machines()
    assert raised.type is (NoToken if stranger == "another cluster" else RequestError)


@pytest.mark.cluster
def test_a_stopped_cluster_does_not_come_back_on_a_removed_machines_ports(tmp_path):
    with lasting_cluster(tmp_path, "--machines", "2") as lab:
        lab.admin.remove_machine(1)
        eventually(lambda: "has been removed" in (lab.out / "node1.log").read_text())
        removed = read_machines(lab.out / "cluster.toml")[1]
        stopped = write_local_cluster(tmp_path / "stopped", 1)
        write_machines(stopped, [Machine(port=removed.port, keeper=True)])
        refresh_local_cluster(stopped)
        assert read_machines(stopped)[0].port != removed.port
        with pytest.raises(NoToken):  # though only half of the file's machines can say so
            Client(lab.out, "a wrong token", patience_s=120).queue()
