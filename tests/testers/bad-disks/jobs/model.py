import json
import math
from pathlib import Path

from torch import nn


def build(shape, classes):
    width = json.loads(Path(__file__).with_name("config.json").read_text())["width"]
    hidden = nn.Linear(math.prod(shape), width), nn.BatchNorm1d(width), nn.ReLU()
    return nn.Sequential(nn.Flatten(), *hidden, nn.Linear(width, classes))
