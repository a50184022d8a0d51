"""The fork server's program: the node's fork server, with the lab's conducts for scripted workers."""

from turncoat.lab.adversary import make_conduct
from turncoat.process.exits import crash
from turncoat.worker.fork_server import serve

if __name__ == "__main__":
    try:
        serve(make_conduct)
    except Exception as error:
        crash(error)
