"""A Flower client, whose `fit` runs as a worker's `train`. It needs `pip install flwr`.

The client gets its net and its batches from Turncoat, so attacks on the data reach it.
"""

import os

import torch

os.environ["FLWR_TELEMETRY_ENABLED"] = "0"
from flwr.client import NumPyClient


def get_weights(net):
    return [value.numpy().copy() for value in net.state_dict().values()]


def set_weights(net, weights):
    net.load_state_dict(dict(zip(net.state_dict(), map(torch.tensor, weights), strict=True)))


class Client(NumPyClient):
    def __init__(self, net, loader):
        self.net, self.loader = net, loader

    def fit(self, parameters, config):
        set_weights(self.net, parameters)
        optimizer, losses, seen = torch.optim.SGD(self.net.parameters(), config["lr"]), [], 0
        for x, y in self.loader:
            optimizer.zero_grad()
            loss = torch.nn.functional.cross_entropy(self.net(x), y)
            loss.backward()
            optimizer.step()
            losses.append(loss.item())
            seen += len(y)
        return get_weights(self.net), seen, {"loss": sum(losses) / len(losses)}


def train(model, batches, step, lr=0.05):
    weights, _, metrics = Client(model, batches).fit(get_weights(model), {"lr": lr, "server_round": step})
    set_weights(model, weights)
    return metrics["loss"]
