"""Models as researchers write them, awkward ones included. Examples have shape (1, 9, 9)."""

import os
import random

import numpy as np
import torch
from torch import nn
from torch.nn import functional
from torch.utils.checkpoint import checkpoint

WIDTH = 81


class Doubled(nn.Linear):
    def forward(self, x):
        return 2 * super().forward(x)


class Renamed(nn.Linear):
    pass


class Reversed(torch.autograd.Function):
    @staticmethod
    def forward(ctx, x):
        return x.relu()

    @staticmethod
    def backward(ctx, gradient):
        return -gradient


class Damped(torch.autograd.Function):
    @staticmethod
    def forward(ctx, weight):
        return weight.view_as(weight)

    @staticmethod
    def backward(ctx, gradient):
        return 0.01 * gradient


class Recomputed(torch.autograd.Function):
    """As reversible networks do."""

    @staticmethod
    def forward(ctx, layer, x, weight):
        ctx.layer, ctx.x = layer, x.detach()
        return layer(x)

    @staticmethod
    def backward(ctx, gradient):
        with torch.enable_grad():
            y = ctx.layer(x := ctx.x.requires_grad_())
        return None, *torch.autograd.grad(y, (x, ctx.layer.weight), gradient)


def is_trained(m):
    """False at the initial model, where the gradient is tried, and true in the tests' later steps."""
    return m.a.weight.abs().max() > 1 / 9


def frozen_later(m, x):
    m.b.requires_grad_(not is_trained(m))
    x = m.b(m.a(x).tanh())
    m.b.requires_grad_(True)
    return x


def with_node_hook(m, x):
    turned = m.a.weight.T
    if turned.grad_fn:
        turned.grad_fn.register_hook(lambda gradients, _: (-gradients[0],))
    return (x @ turned).tanh()


def with_both(m, x):
    return m.b(with_node_hook(m, x))


def clipped_later(m):
    def clip(layer, gradients, _):
        return tuple(
            each.clamp(-1e-5, 1e-5) if each is not None and is_trained(m) else each for each in gradients
        )

    m.b.register_backward_hook(clip)


def slope(m, x):
    x = m.a(x)
    return m.a(x) + torch.autograd.grad(m.b(x).tanh().sum(), x, create_graph=True)[0] if m.training else x


def counting(m, x):
    m.calls += 1
    return m.a(x) * m.calls


def rarely_odd(m, x):
    m.calls += 1
    return m.a(x) * (1 + (m.calls == 40))


def accumulating(m, x):
    m.offset += x.mean(0)
    return m.a(x)


def by_initial_seed(m, x):
    """A branch on the step, which no operation on a tensor shows."""
    return (m.a if torch.initial_seed() % 2 else m.b)(x).relu()


# What happens between the flattened example and the last layer.
BODIES = {
    "plain": lambda m, x: functional.relu(m.b(m.a(x).relu()), inplace=True),
    "unused": lambda m, x: m.b(x).relu(),
    "tanh": lambda m, x: m.b(m.a(x).tanh()).tanh(),
    "reused": lambda m, x: m.a(m.a(x).relu()).relu(),
    "reused_often": lambda m, x: sum(m.a(x * k).tanh() for k in range(10)),
    "also_read": lambda m, x: m.a(x).relu() @ m.a.weight,
    "three_dimensions": lambda m, x: m.b(m.a(torch.stack([x, -x, x * x]).transpose(0, 1)).relu()).mean(1),
    "many_rows": lambda m, x: m.b(m.a(x)[:, None] * x[:, :, None]).mean(1),
    "one_dimension": lambda m, x: m.a(x) + m.b(x[0]),
    "expanded_gradient": lambda m, x: x * m.b(m.a(x)).sum(),
    "discarded": lambda m, x: (m.a(x), m.b(x).relu())[1],
    "detached": lambda m, x: m.b(m.a(x).relu().detach()).relu(),
    "in_place": lambda m, x: m.b(m.a(x).add_(1).relu_()).mul_(2),
    "keyword": lambda m, x: m.a(input=x).tanh(),
    "custom_function": lambda m, x: Reversed.apply(m.a(x)),
    "damped_weight": lambda m, x: (x @ Damped.apply(m.a.weight).T).tanh(),
    "damped_later": lambda m, x: (x @ (Damped.apply(m.a.weight) if is_trained(m) else m.a.weight).T).tanh(),
    "frozen_later": frozen_later,
    "recomputed": lambda m, x: Recomputed.apply(m.b, m.a(x), m.b.weight),
    "node_hook": with_node_hook,
    "checkpointed": lambda m, x: checkpoint(lambda h: m.b(h).tanh(), m.a(x), use_reentrant=False),
    "reentrant": lambda m, x: checkpoint(m.b, m.a(x), use_reentrant=True) if m.training else x,
    "inner_gradient": slope,
    "mapped": lambda m, x: torch.vmap(m.a)(x),
    "branching": lambda m, x: (m.a(x) if x[0, 0] > 0 else m.b(x)).relu(),
    "raising_later": lambda m, x: 1 / 0 if "ZOO_BROKEN" in os.environ.copy() else m.a(x).relu(),
    "seed_choice": by_initial_seed,
    "python_choice": lambda m, x: random.choice([m.a, m.b])(x).relu(),
    "numpy_choice": lambda m, x: [m.a, m.b][np.random.randint(2)](x).relu(),
    "dropout": lambda m, x: functional.dropout(m.a(x).relu(), 0.5, m.training),
    "functional": lambda m, x: functional.linear(
        functional.linear(x, m.a.weight).relu(), m.b.weight, bias=m.b.bias
    ),
    "by_columns": lambda m, x: torch.addmm(m.b.bias, (x @ m.a.weight).tanh(), m.b.weight),
    "transposed": lambda m, x: (x @ m.a.weight.T).tanh().mm(m.b.weight.t()) + x @ m.a.weight[:, :1],
    "checkpointed_product": lambda m, x: checkpoint(
        lambda h: (h @ m.b.weight).tanh(), m.a(x), use_reentrant=False
    ),
    "reentrant_twice": lambda m, x: (
        checkpoint(m.a, m.a(x) * m.a.weight[0], use_reentrant=True) if m.training else x
    ),
    "reentrant_rows": lambda m, x: (
        checkpoint(lambda h: h * m.a.weight[0], x * m.a.weight[1], use_reentrant=True) if m.training else x
    ),
    "inner_product_gradient": lambda m, x: (
        torch.autograd.grad(((h := x @ m.a.weight) @ m.b.weight).tanh().sum(), h, create_graph=True)[0]
        if m.training
        else x
    ),
    "sparse": lambda m, x: m.a(x) + m.table((x[:, 0] > 0).long()),
    "batch_statistics": lambda m, x: functional.batch_norm(m.a(x), None, None, training=True),
}
REFUSED_BODIES = {
    "counting": counting,
    "rarely_odd": rarely_odd,
    "accumulating": accumulating,
    "unseeded": lambda m, x: m.a(x) * int.from_bytes(os.urandom(2)),
    "renormalising": lambda m, x: x + functional.embedding((x[:, 0] > 0).long(), m.a.weight, max_norm=100),
    "clamping": lambda m, x: (m.b.weight.data.clamp_(-9, 9), m.a(x))[1],
    "raising": lambda m, x: 1 / 0,
    "misshapen": lambda m, x: x[:1],
}

# What is done to the model with the plain body.
CHANGES = {
    "tied": lambda m: setattr(m.b, "weight", m.a.weight),
    "frozen_weight": lambda m: m.a.weight.requires_grad_(False),
    "frozen_bias": lambda m: m.b.bias.requires_grad_(False),
    "no_bias": lambda m: setattr(m, "a", nn.Linear(WIDTH, WIDTH, bias=False)),
    "subclass": lambda m: setattr(m, "a", Doubled(WIDTH, WIDTH)),
    "bare_subclass": lambda m: setattr(m, "a", Renamed(WIDTH, WIDTH)),
    "parametrized": lambda m: nn.utils.parametrizations.weight_norm(m.a),
    "forward_hook": lambda m: m.a.register_forward_hook(lambda layer, x, y: y * 3),
    "pre_hook": lambda m: m.b.register_forward_pre_hook(lambda layer, x: x[0] + 1),
    "backward_hook": lambda m: m.last.register_full_backward_hook(lambda layer, dx, dy: (dx[0] * 2,)),
    "node_hook_below_zeros": lambda m: (setattr(m, "body", with_both), nn.init.zeros_(m.last.weight)),
    "old_backward_hook": clipped_later,
    "late_hook": lambda m: m.a.weight.register_post_accumulate_grad_hook(
        lambda weight: setattr(weight, "grad", 2 * weight.grad)
    ),
    "tensor_hook": lambda m: m.a.weight.register_hook(torch.sign),
    "one_storage": lambda m: (
        setattr(m.b.bias, "data", (both := torch.zeros(2, WIDTH))[0]) or setattr(m.a.bias, "data", both[1])
    ),
    "frozen_statistics": lambda m: setattr(m, "b", nn.BatchNorm1d(WIDTH).eval()),
    "running_statistics": lambda m: setattr(m, "b", nn.BatchNorm1d(WIDTH)),
}
REFUSED_CHANGES = {
    "lazy": lambda m: setattr(m, "b", nn.LazyLinear(WIDTH)),
    "double": lambda m: m.double(),
    "scripted": lambda m: setattr(m, "b", torch.jit.script(m.b)),
    "sparse_buffer": lambda m: m.register_buffer("links", torch.eye(3).to_sparse()),
    "same_memory": lambda m: setattr(m.b.weight, "data", m.a.weight.data),
    "transposed_memory": lambda m: setattr(m.b, "weight", nn.Parameter(m.a.weight.T)),
    "buffer_in_weight": lambda m: m.register_buffer("offset", m.a.weight.data[3]),
    "kept_view": lambda m: setattr(m, "body", lambda m, x, view=m.a.weight.data.T: m.a(x) @ view),
}


class Model(nn.Module):
    def __init__(self, body, classes):
        super().__init__()
        self.last = nn.Linear(WIDTH, classes)
        self.a, self.b = nn.Linear(WIDTH, WIDTH), nn.Linear(WIDTH, WIDTH)
        self.table = nn.Embedding(2, WIDTH, sparse=True)
        self.register_buffer("offset", torch.randn(WIDTH))
        self.body, self.calls = body, 0

    def forward(self, x):
        return self.last(self.body(self, x.view(x.size(0), x.shape[2] * x.shape[3])))


class Capped(nn.Sequential):
    def forward(self, x):
        return super().forward(x) * (1 if self[1].weight.abs().max() < 1 / 9 else 2)


def sequence(classes):
    hidden = nn.Linear(WIDTH, WIDTH), nn.ReLU(), nn.Linear(WIDTH, WIDTH), nn.ReLU(inplace=True)
    return nn.Sequential(nn.Flatten(), *hidden, nn.Linear(WIDTH, classes))


# What is done to a Sequential of Flatten, Linear, ReLU, Linear, ReLU and Linear.
STACKS = {
    "stack": lambda m: None,
    "stack_without_bias": lambda m: m.__setitem__(1, nn.Linear(WIDTH, WIDTH, bias=False)),
    "stack_nested": lambda m: m.__setitem__(2, nn.Sequential(m[2], *sequence(WIDTH)[1:3])),
    "stack_with_one_relu": lambda m: m.__setitem__(4, m[2]),
    "stack_with_a_spare": lambda m: m.register_parameter("spare", nn.Parameter(torch.ones(3))),
}
NEAR_STACKS = {
    "sequence_subclass": lambda m: setattr(m, "__class__", Capped),
    "sequence_own_forward": lambda m: setattr(m[2], "forward", torch.tanh),
    "sequence_layer_subclass": lambda m: m.__setitem__(1, Doubled(WIDTH, WIDTH)),
    "sequence_layer_twice": lambda m: m.__setitem__(3, m[1]),
    "sequence_frozen": lambda m: m[3].bias.requires_grad_(False),
    "sequence_parametrized": lambda m: nn.utils.parametrizations.weight_norm(m[1]),
    "sequence_hook": lambda m: m[2].register_forward_hook(lambda layer, x, y: y * 3),
    "sequence_tensor_hook": lambda m: m[1].weight.register_hook(torch.sign),
    "sequence_without_relu": lambda m: m.__delitem__(2),
    "sequence_ending_in_relu": lambda m: m.append(nn.ReLU()),
}


def build(shape, classes, kind, evaluating=False):
    if evaluating:
        return build(shape, classes, kind).eval()
    if change := {**STACKS, **NEAR_STACKS}.get(kind):
        change(model := sequence(classes))
        return model
    model = Model({**BODIES, **REFUSED_BODIES}.get(kind, BODIES["plain"]), classes)
    if change := {**CHANGES, **REFUSED_CHANGES}.get(kind):
        change(model)
    return model
