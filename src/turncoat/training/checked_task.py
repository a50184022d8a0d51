"""What the check of a model and its data finds out. Processes without PyTorch read it too."""

from typing import NamedTuple

from turncoat.training.stored import Form


class CheckedTask(NamedTuple):
    size: int  # parameters
    form: Form
    data_bytes: int
    activation_bytes: int  # of one gradient, at least
    fixed_bytes: int = 0  # of frozen parameters and buffers, which may differ by the seed
    files_bytes: int = 0  # of what its plug-ins read
    examples: int = 0  # for training
