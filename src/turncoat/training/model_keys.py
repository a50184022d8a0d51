"""The settings of the built-in models, apart from PyTorch."""

from typing import Annotated, Literal

from msgspec import Meta

from turncoat.spec.schema import Decay, Table

MAX_DEPTH = 256
Width = Annotated[int, Meta(ge=1, le=1 << 20)]
Widths = Annotated[tuple[Width, ...], Meta(max_length=MAX_DEPTH)]


class MlpKeys(Table, frozen=True, kw_only=True):
    hidden: Widths = (1024, 1024, 128)
    dropout: Decay = 0.0


class CnnKeys(Table, frozen=True, kw_only=True):
    channels: Widths = (32, 64)
    hidden: Widths = (576,)
    dropout: Decay = 0.0


class ResnetKeys(Table, frozen=True, kw_only=True):
    depth: Annotated[int, Meta(ge=8, le=MAX_DEPTH)] = 20
    norm: Literal["batch", "group"] = "batch"


class TransformerKeys(Table, frozen=True, kw_only=True):
    width: Width = 192
    layers: Annotated[int, Meta(ge=1, le=MAX_DEPTH)] = 4
    heads: Width = 4
    dropout: Decay = 0.0


MODEL_KEYS = {"mlp": MlpKeys, "cnn": CnnKeys, "resnet": ResnetKeys, "transformer": TransformerKeys}
