"""The built-in models, and the way to a researcher's own. Each is an ordinary module that returns logits."""

import math
from functools import partial
from itertools import pairwise
from pathlib import Path

import torch
from torch import Tensor, nn
from torch.nn import functional

from turncoat.spec.errors import SpecError, choose
from turncoat.spec.plugins import module_of
from turncoat.spec.schema import ModelSpec
from turncoat.spec.settings import build
from turncoat.training.activations import saved_bytes
from turncoat.training.model_keys import CnnKeys, MlpKeys, ResnetKeys, TransformerKeys
from turncoat.training.plugins import call_plugin
from turncoat.training.randomness import undrawn
from turncoat.training.resnet import FOUR_STAGES, NORMS, make_resnet, plan_for
from turncoat.training.stored import Form

EMBEDDING_DEVIATION = 0.2  # at PyTorch's 1, SGD hardly moves them
MAX_PARAMETERS = 2_000_000_000
MOST_COMPUTED = 100_000_000  # parameters times tokens, in a trial. The meta device takes seconds to load


class Mlp(MlpKeys, frozen=True, kw_only=True):
    def make(self, form: Form) -> nn.Module:
        _require(not form.tokens, "mlp takes numbers, and this data is tokens. Use transformer.")
        return nn.Sequential(*_classifier(math.prod(form.shape), self.hidden, form.classes, self.dropout))


class Cnn(CnnKeys, frozen=True, kw_only=True):
    def make(self, form: Form) -> nn.Module:
        colours, height, width = _image_shape("cnn", form)
        shrink = 2 ** len(self.channels)
        if min(height, width) < shrink:
            raise SpecError("model.channels", f"halves a {height} × {width} image too often.")
        channels = [colours, *self.channels]
        layers: list[nn.Module] = [ChannelsLast((colours, height, width))]
        for inputs, outputs in pairwise(channels):
            layers += [nn.Conv2d(inputs, outputs, 3, padding=1), nn.MaxPool2d(2), nn.ReLU()]
        features = channels[-1] * (height // shrink) * (width // shrink)
        return nn.Sequential(*layers, *_classifier(features, self.hidden, form.classes, self.dropout))


class Resnet(ResnetKeys, frozen=True, kw_only=True):
    def make(self, form: Form) -> nn.Module:
        colours, height, width = shape = _image_shape("resnet", form)
        if (plan := plan_for(self.depth)) is None:
            named = ", ".join(map(str, FOUR_STAGES))
            raise SpecError("model.depth", f"accepts {named}, or 2 more than a multiple of 6, such as 20.")
        is_large = max(height, width) > 2 ** (len(plan.blocks) - 1)
        _require(is_large, f"this resnet halves a {height} × {width} image too often.")
        return make_resnet(ChannelsLast(shape), colours, form.classes, plan, NORMS[self.norm])


def _image_shape(name: str, form: Form) -> tuple[int, int, int]:
    is_image = len(form.shape) in (2, 3) and not form.tokens
    _require(is_image, f"{name} takes images, and this data's examples have shape {form.shape}.")
    colours, height, width = (1, *form.shape)[-3:]
    return colours, height, width


class ChannelsLast(nn.Module):
    """Lays images out in memory as PyTorch's fastest convolutions and pooling want them."""

    def __init__(self, shape: tuple[int, int, int]) -> None:
        super().__init__()
        self.shape = shape

    def forward(self, x: Tensor) -> Tensor:
        return x.reshape(-1, *self.shape).clone(memory_format=torch.channels_last)


class Transformer(TransformerKeys, frozen=True, kw_only=True):
    def make(self, form: Form) -> nn.Module:
        _require(
            form.tokens and len(form.shape) == 1, 'transformer takes tokens, such as data.name = "text".'
        )
        if self.width % self.heads:
            raise SpecError("model.heads", f"must divide model.width, which is {self.width}.")
        return LanguageModel(self, form.shape[0], form.vocabulary or form.classes, form.classes)


class LanguageModel(nn.Module):
    """A causal transformer with learned positions that normalises before each branch."""

    def __init__(self, settings: Transformer, context: int, vocabulary: int, classes: int) -> None:
        super().__init__()
        self.tokens = nn.Embedding(vocabulary, settings.width)
        self.positions = nn.Embedding(context, settings.width)
        for table in (self.tokens, self.positions):
            nn.init.normal_(table.weight, std=EMBEDDING_DEVIATION)
        self.blocks = nn.Sequential(*(Block(settings) for _ in range(settings.layers)))
        self.norm = nn.LayerNorm(settings.width)
        self.head = nn.Linear(settings.width, classes)

    def forward(self, x: Tensor) -> Tensor:
        logits: Tensor = self.head(
            self.norm(self.blocks(self.tokens(x) + self.positions.weight[: x.shape[1]]))
        )
        return logits


class Block(nn.Module):
    def __init__(self, settings: Transformer) -> None:
        super().__init__()
        width = settings.width
        self.heads = settings.heads
        self.attention_in = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, 3 * width))
        self.attention_out = nn.Linear(width, width)
        self.feed_forward = nn.Sequential(
            nn.LayerNorm(width),
            nn.Linear(width, 4 * width),
            nn.ReLU(inplace=True),
            nn.Linear(4 * width, width),
        )
        self.dropout = nn.Dropout(settings.dropout)

    def forward(self, x: Tensor) -> Tensor:
        query, key, value = self.attention_in(x).unflatten(2, (3, self.heads, -1)).permute(2, 0, 3, 1, 4)
        attended = _attend(query, key, value)
        x = x + self.dropout(self.attention_out(attended.transpose(1, 2).flatten(2)))
        output: Tensor = x + self.dropout(self.feed_forward(x))
        return output


MODELS: dict[str, type[Mlp | Cnn | Resnet | Transformer]] = {
    "mlp": Mlp,
    "cnn": Cnn,
    "resnet": Resnet,
    "transformer": Transformer,
}


def load_model(spec: ModelSpec, base: Path) -> None:
    """Run a plug-in's top level, unless this process has. What that draws is no part of `build`'s draws."""
    if spec.file is not None:
        with undrawn():
            module_of(base / spec.file)


def build_model(spec: ModelSpec, form: Form, base: Path) -> nn.Module:
    """Make the model that `spec` names, drawing its initial values from the global generators."""
    if spec.file is not None:
        load_model(spec, base)
        module = call_plugin(base / spec.file, "build", "model", spec.settings, form.shape, form.classes)
        if not isinstance(module, nn.Module):
            raise SpecError(
                "model.file", f"build() must return a torch.nn.Module, not {type(module).__name__}."
            )
        return module
    return _settings(spec).make(form)


def set_training_mode(module: nn.Module) -> None:
    """As a training loop does, except that running statistics which the module has frozen stay frozen."""
    frozen = [
        layer
        for layer in module.modules()
        if getattr(layer, "track_running_stats", False) and not layer.training
    ]
    module.train()
    for layer in frozen:
        layer.training = False


def built_in_size(spec: ModelSpec, form: Form, labels: int) -> int:
    """Count a built-in model's parameters without allocating them. Each example has that many `labels`."""
    with torch.device("meta"):
        size = sum(parameter.numel() for parameter in _settings(spec).make(form).parameters())
    unit, predicted = ("token", form.shape[0]) if form.tokens else ("example", 1)
    _require(
        labels == predicted,
        f"{spec.name} needs one label for each {unit}, and this data has {labels} for each example.",
    )
    if size > MAX_PARAMETERS:
        raise SpecError("model", f"has {size:,} parameters, and the limit is {MAX_PARAMETERS:,}.")
    return size


def built_in_activation_bytes(spec: ModelSpec, form: Form, size: int, batch: int) -> int:
    """From what a third example adds. It draws random numbers and changes the number of threads."""
    torch.set_num_threads(1)
    dtype, tokens = (torch.int64, form.shape[0]) if form.tokens else (torch.float32, 1)
    with torch.device("cpu" if size * tokens <= MOST_COMPUTED else "meta"):
        module = _settings(spec).make(form)
        two, three = (saved_bytes(partial(module, torch.zeros(k, *form.shape, dtype=dtype))) for k in (2, 3))
    return max(0, three - two) * batch


def _attend(query: Tensor, key: Tensor, value: Tensor) -> Tensor:
    if query.is_meta:  # to be weighed. PyTorch would save each head's scores, which it does on no processor
        return query * key + value  # saves what they are views of, as the processor's kernel does
    return functional.scaled_dot_product_attention(query, key, value, is_causal=True)


def _settings(spec: ModelSpec) -> Mlp | Cnn | Resnet | Transformer:
    return build(choose(MODELS, spec.name, "model.name"), spec.settings, "model")


def _classifier(features: int, hidden: tuple[int, ...], classes: int, dropout: float) -> list[nn.Module]:
    widths = [features, *hidden]
    layers: list[nn.Module] = [nn.Flatten()]
    for inputs, outputs in pairwise(widths):
        layers += [nn.Linear(inputs, outputs), nn.ReLU(), *([nn.Dropout(dropout)] if dropout else [])]
    return [*layers, nn.Linear(widths[-1], classes)]


def _require(holds: bool, message: str) -> None:
    if not holds:
        raise SpecError("model.name", message)
