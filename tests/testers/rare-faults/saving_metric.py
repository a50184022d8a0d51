"""Keeps each evaluation's outputs."""

from pathlib import Path


def metric(outputs, labels):
    with Path("outputs.log").open("a") as log:
        print(outputs.tolist(), file=log)
    return outputs.abs().mean()
