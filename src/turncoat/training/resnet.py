"""Residual networks (He et al., 2016) for small images, whose layers are named as torchvision's are."""

from collections import OrderedDict
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from torch import Tensor, nn
from torch.nn import functional

Norm = Callable[[int], nn.Module]
NORMS: dict[str, Norm] = {"batch": nn.BatchNorm2d, "group": partial(nn.GroupNorm, 2)}


class Architecture(NamedTuple):
    width: int  # of the first stage. Each further one doubles it, and halves the image
    blocks: tuple[int, ...]  # in each stage
    expansion: int = 1  # above 1, a block is a bottleneck
    projects: bool = True  # or else a shortcut pads its channels with zeros


FOUR_STAGES = {
    18: Architecture(64, (2, 2, 2, 2)),
    34: Architecture(64, (3, 4, 6, 3)),
    50: Architecture(64, (3, 4, 6, 3), 4),
    101: Architecture(64, (3, 4, 23, 3), 4),
    152: Architecture(64, (3, 8, 36, 3), 4),
}


def plan_for(depth: int) -> Architecture | None:
    blocks, rest = divmod(depth - 2, 6)
    return FOUR_STAGES.get(depth, None if rest else Architecture(16, (blocks,) * 3, projects=False))


def make_resnet(first: nn.Module, colours: int, classes: int, plan: Architecture, norm: Norm) -> nn.Module:
    """`first` shapes the images."""
    channels = plan.width
    layers = OrderedDict(images=first, conv1=_convolution(colours, channels, 3), bn1=norm(channels))
    layers["relu"] = nn.ReLU(inplace=True)
    for stage, count in enumerate(plan.blocks):
        layers[f"layer{stage + 1}"] = blocks = nn.Sequential()
        for index in range(count):
            blocks.append(Block(channels, plan.width << stage, 2 if stage and not index else 1, plan, norm))
            channels = plan.expansion * plan.width << stage
    layers.update(avgpool=nn.AdaptiveAvgPool2d(1), flatten=nn.Flatten(), fc=nn.Linear(channels, classes))
    return nn.Sequential(layers)


class Block(nn.Module):
    def __init__(self, inputs: int, width: int, stride: int, plan: Architecture, norm: Norm) -> None:
        super().__init__()
        outputs = width * plan.expansion
        shapes = [(inputs, width, 3, stride), (width, outputs, 3, 1)]
        if plan.expansion > 1:
            shapes = [(inputs, width, 1, 1), (width, width, 3, stride), (width, outputs, 1, 1)]
        self.stride, self.padding = stride, (outputs - inputs) // 2
        self.pairs = [(_convolution(*shape), norm(shape[1])) for shape in shapes]
        for number, (convolution, its_norm) in enumerate(self.pairs, 1):
            self.add_module(f"conv{number}", convolution)
            self.add_module(f"bn{number}", its_norm)
        self.downsample = None
        if plan.projects and inputs != outputs:
            self.downsample = nn.Sequential(_convolution(inputs, outputs, 1, stride), norm(outputs))

    def forward(self, x: Tensor) -> Tensor:
        y = x
        for convolution, norm in self.pairs:
            y = norm(convolution(y if y is x else y.relu_()))
        if self.downsample is not None:
            x = self.downsample(x)
        elif self.padding:
            x = functional.pad(x[:, :, :: self.stride, :: self.stride], (0, 0, 0, 0, *[self.padding] * 2))
        return y.add_(x).relu_()


def _convolution(inputs: int, outputs: int, side: int, stride: int = 1) -> nn.Module:
    layer = nn.Conv2d(inputs, outputs, side, stride, side // 2, bias=False)
    nn.init.kaiming_normal_(layer.weight, mode="fan_out", nonlinearity="relu")
    return layer
