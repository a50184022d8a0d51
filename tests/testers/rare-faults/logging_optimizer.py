"""Plain descent, with a log."""

from pathlib import Path


def update(model, gradient, slots, rate):
    with Path("updates.log").open("a") as log:
        print(gradient[:300].tolist(), file=log)
    return model - rate * gradient
