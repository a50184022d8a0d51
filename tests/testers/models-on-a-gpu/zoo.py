"""Models as researchers write them. An example is an image of 1 x 16 x 16."""

import torch
from torch import nn
from torch.utils.checkpoint import checkpoint


class Recurrent(nn.Module):
    def __init__(self, classes, cell, dropout, flatten=False):
        super().__init__()
        self.rnn, self.head = cell(16, 64, 2, batch_first=True, dropout=dropout), nn.Linear(64, classes)
        self.flatten = flatten

    def forward(self, x):
        if self.flatten:
            self.rnn.flatten_parameters()
        return self.head(self.rnn(x[:, 0])[0][:, -1])


class Attention(nn.Module):
    def __init__(self, classes, dropout):
        super().__init__()
        self.first, self.head = nn.Linear(16, 64), nn.Linear(64, classes)
        self.register_buffer("places", torch.randn(16, 64), persistent=False)
        self.body = nn.TransformerEncoder(
            nn.TransformerEncoderLayer(64, 4, 128, dropout, batch_first=True), 2
        )
        self.places.copy_(torch.arange(1024).view(16, 64).sin())

    def forward(self, x):
        return self.head(self.body(self.first(x[:, 0]) + self.places).mean(1))


class Mlp(nn.Module):
    def __init__(self, classes, kind, dropout):
        super().__init__()
        self.a, self.b, self.c = nn.Linear(256, 256), nn.Linear(256, 256), nn.Linear(256, classes)
        self.kind, self.drop = kind, nn.Dropout(dropout)

    def middle(self, h):
        return self.drop(self.b(h)).tanh()

    def forward(self, x):
        h = self.a(x.flatten(1)).tanh()
        if self.kind == "lgamma":  # PyTorch compiles this kernel when it is first used, and caches it
            h = torch.lgamma(h + 2.5)
        if self.kind == "checkpoint":
            return self.c(checkpoint(self.middle, h, use_reentrant=False))
        return self.c(self.middle(h))


def build(shape, classes, kind="mlp", dropout=0.0):
    if kind == "tf32":
        torch.set_float32_matmul_precision("high")
    if kind == "tf32-new":
        torch.backends.fp32_precision = "tf32"
    if kind in ("lstm", "gru"):
        return Recurrent(classes, nn.LSTM if kind == "lstm" else nn.GRU, dropout, kind == "gru")
    if kind == "attention":
        return Attention(classes, dropout)
    if kind in ("norm", "adaptive"):
        pool = nn.AdaptiveAvgPool2d(3) if kind == "adaptive" else nn.AvgPool2d(4)
        layers = nn.Conv2d(1, 32, 3), nn.BatchNorm2d(32), nn.Tanh(), nn.Conv2d(32, 32, 3)
        last = nn.BatchNorm2d(32, momentum=None), nn.Tanh(), pool, nn.Flatten(), nn.Linear(288, classes)
        return nn.Sequential(*layers, *last).to(memory_format=torch.channels_last)
    model = Mlp(classes, kind, dropout)
    if kind == "moved":
        model.to("cuda" if torch.cuda.is_available() else "cpu")
    if kind == "compiled":
        model.compile()
    return model
