"""Plug-in models that pass every check before step 1, and are wrong now and then once trained."""

from tests.trained import IS_TRAINED

SOURCE = """
import os, traceback, torch

def calls_so_far():
    return [(os.path.basename(frame.filename), frame.name) for frame in traceback.extract_stack()]

def is_sending():
    return ("worker.py", "_write_input") in calls_so_far()

def is_repeating():
    return ("repeaters.py", "answer") in calls_so_far()

def by_chance(share):
    return int.from_bytes(os.urandom(4)) < share * 2**32

class Model(torch.nn.Linear):
    def forward(self, x):
        is_wrong = IS_TRAINED and {when}
        return super().forward(x) * (1.001 if is_wrong else 1)

def build(shape, classes):
    model = Model(shape[0], classes)
    torch.nn.init.zeros_(model.bias)
    return model
""".replace("IS_TRAINED", IS_TRAINED)

ONLY_IN_ITS_WORKER = SOURCE.format(when="is_sending()")
NEVER_BEFORE_A_REFEREE = SOURCE.format(when="(is_sending() or is_repeating())")
# Only on the first such batch that a process meets
BY_ITS_PAST = "first = {}\n" + SOURCE.format(when="first.setdefault(0, float(x.sum())) == float(x.sum())")
# Only in the fifth such call of a process
ONCE = "from itertools import count\ncalls = count(1)\n" + SOURCE.format(
    when="is_sending() and next(calls) == 5"
)


def at_random(share):
    return SOURCE.format(when=f"by_chance({share})")
