"""All that one request needs on a device: a stream, a generator, weights and buffers.

Lanes share nothing that a pass writes, and each pass has one worker's batch alone. So an input does not
depend on its lane, or on what runs beside it. On a GPU a built-in model's pass is recorded once as a CUDA
graph. A plug-in's Python may do something else for each batch, so it runs every time, in a single lane.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from contextlib import nullcontext

import numpy as np
import torch
from torch import Tensor, nn

from turncoat.device.host_memory import HostMemory
from turncoat.kernels.codec import KEY_BYTES, Parts, encode_and_hash
from turncoat.spec.plugins import running
from turncoat.training.device_frames import Array, Ask, Told
from turncoat.training.network import BFLOAT16_BITS, Network
from turncoat.training.randomness import seed_globals
from turncoat.training.stored import IGNORED, Description


class Lane:
    def __init__(
        self, network: Network, told: Description, memory: HostMemory, model: Tensor, ask: Ask
    ) -> None:
        """Its graph serves batches like that of `ask`."""
        self._network, self._layout, self._memory = network, told.layout, memory
        self._decay, layout = told.worker_momentum, self._layout
        self._is_own = bool(told.model.file or told.loss.file)
        self._stream = torch.cuda.Stream() if model.is_cuda else None  # type: ignore[no-untyped-call]
        self.has_graph = model.is_cuda and not self._is_own
        # Autocast would convert these in every pass, and their gradients back.
        layers = network.module.modules() if network.autocasts and not self._is_own else ()
        halved = {
            each
            for layer in layers
            if isinstance(layer, nn.Linear | nn.Conv2d)
            for each in layer.parameters()
        }
        with self._streaming():
            self._weights = [
                model.new_zeros(each.shape, dtype=torch.bfloat16 if each in halved else torch.float32)
                for each in network.parameters
            ]
            self._running = [each.clone() for each in network.statistics.tensors()]
            self._before, self._after = model.new_zeros((2, network.statistics.size))
            self._gradient, self._loss = model.new_zeros(layout.padded), model.new_zeros(1)
            self._momentum, self._input = (
                model.new_zeros(layout.input_bytes, dtype=torch.uint8) for _ in "pi"
            )
            self._model: Tensor | None = None
            if model.is_cuda:
                self._record(model, ask)

    def _record(self, model: Tensor, ask: Ask) -> None:
        from turncoat.device.kernels import Encoder  # loads Triton

        self._generator, self._done = torch.Generator(model.device), torch.cuda.Event(blocking=True)  # type: ignore[no-untyped-call]
        self._bind()
        self._encoder = Encoder(self._layout, self._decay, self._gradient, self._momentum, self._input)
        results = (
            self._loss,
            self._input[: 4 * self._layout.slices],
            self._encoder.squares,
            self._encoder.digest,
        )
        self._results = [torch.empty_like(each, device="cpu", pin_memory=True) for each in results]

        def encode() -> None:
            self._encoder.launch()
            for here, there in zip(self._results, results, strict=True):
                here.copy_(there, non_blocking=True)

        self._encoding = self._graph_of(encode)
        if self.has_graph:
            self._batch = [each.to(model.device) for each in _batch(ask)]
            self._passing = self._graph_of(lambda: self._pass(*self._batch, counts=True))

    def _graph_of(self, work: Callable[[], None]) -> torch.cuda.CUDAGraph:
        work()  # libraries set themselves up at their first call, which no graph may hold
        (graph := torch.cuda.CUDAGraph()).capture_begin()
        try:
            work()
        finally:
            graph.capture_end()
        return graph

    def begin(self, model: Tensor, ask: Ask) -> Callable[[], Told]:
        """Returns what waits for the answer."""
        with self._streaming():
            self._differentiate(model, ask)
            if ask.wants == "gradient":
                return self._dense
            if ask.momentum:
                self._memory.load(self._momentum, ask.momentum)
            finish = self._encode_there(ask) if self._stream else self._encode_here(ask)
            if ask.out:
                self._memory.store(self._input, ask.out)
            if self._stream:
                self._done.record(self._stream)

        def answer() -> Told:
            told = finish()
            if ask.wants == "input" and not ask.out:
                told.arrays = [_carrying(self._input)]
            return told

        return answer

    def _differentiate(self, model: Tensor, ask: Ask) -> None:
        batch = _batch(ask)
        counts = not self._is_own and bool((batch[1].numpy() != IGNORED).any())
        replays = self.has_graph and counts and _forms(batch) == _forms(self._batch)
        if replays:
            for there, here in zip(self._batch, batch, strict=True):
                there.copy_(here, non_blocking=True)
        if model is not self._model:
            self._model = model
            _copy(self._weights, _cut(model, self._weights))
            self._before.copy_(model[len(model) - len(self._before) :])
        if self._stream:
            self._generator.manual_seed(int.from_bytes(ask.seed[:8], "little"))
        if replays:
            return self._passing.replay()
        self._bind()
        seed_globals(ask.seed)
        with running():
            self._pass(*(each.to(model.device, copy=True) for each in batch), counts=counts)

    def _pass(self, *batch: Tensor, counts: bool) -> None:
        """A built-in loss leaves out ignored labels by itself, if any label `counts`."""
        network, (x, y) = self._network, batch
        _copy(self._running, _cut(self._before, self._running))
        loss = network.loss(x, y, selects=not counts)
        if loss.requires_grad:
            torch.autograd.backward(loss)
        found = [
            torch.zeros_like(each) if each.grad is None else each.grad.to_dense()
            for each in network.parameters
        ]
        network.forget_gradients()
        _copy(_cut(self._gradient, found), found)
        _copy(_cut(self._after, self._running), network.statistics.tensors())
        self._loss.copy_(loss.detach())
        if len(self._after):
            report = self._input[self._layout.extras_at :].view(torch.float32)
            report[:1].fill_(1)
            torch.sub(self._after, self._before, out=report[1 : 1 + len(self._after)])

    def _bind(self) -> None:
        tensors = *self._network.parameters, *self._network.statistics.tensors()
        for tensor, own in zip(tensors, [*self._weights, *self._running], strict=True):
            tensor.data = own
        self._network.note_new_weights()
        if self._stream:
            torch.cuda.default_generators[self._stream.device_index].graphsafe_set_state(self._generator)

    def _dense(self) -> Told:
        with self._streaming():
            return Told(loss=self._loss.item(), arrays=[_carrying(self._gradient), _carrying(self._after)])

    def _encode_there(self, ask: Ask) -> Callable[[], Told]:
        self._encoder.key.fill_(int.from_bytes(ask.rounding[:KEY_BYTES], "little", signed=True))
        self._encoder.has_parent.fill_(bool(ask.momentum))
        self._encoding.replay()

        def finish() -> Told:
            self._done.synchronize()
            loss, scales, squares, digest = (each.numpy() for each in self._results)
            scales = scales.view(np.float32)
            norm = math.sqrt(np.cumsum(scales.astype(np.float64) ** 2 * squares)[-1])  # in the codec's order
            return Told(None, float(loss[0]), digest.tobytes(), norm, [Array.carrying(scales)])

        return finish

    def _encode_here(self, ask: Ask) -> Callable[[], Told]:
        layout, out, momentum = (
            self._layout,
            self._input.numpy(),
            self._momentum.numpy() if ask.momentum else None,
        )
        parts, is_8_bit = Parts([self._gradient.numpy()]), layout.encoding == "int8"
        found = encode_and_hash(
            layout, parts, out, ask.rounding, momentum, self._decay, "norm" if is_8_bit else "input"
        )
        return lambda: Told(None, self._loss.item(), *found, [Array.carrying(layout.scales(out))])

    def _streaming(self) -> torch.cuda.StreamContext | nullcontext[None]:
        return torch.cuda.stream(self._stream) if self._stream else nullcontext()


def logits_of(network: Network, model: Tensor, ask: Ask) -> Told:
    """In float32 and in evaluation mode."""
    for parameter, view in zip(network.parameters, _cut(model, network.parameters), strict=True):
        parameter.data = view.clone()  # for its alignment
    network.note_new_weights()
    statistics = network.statistics.tensors()
    for tensor, view in zip(
        statistics, _cut(model[len(model) - network.statistics.size :], statistics), strict=True
    ):
        tensor.data = view.to(tensor.dtype, copy=True)
    seed_globals(ask.seed)
    if model.is_cuda:
        torch.cuda.manual_seed(int.from_bytes(ask.seed[:8], "little"))
    with running(), network.evaluating():
        x = torch.from_numpy(ask.x.carried()).to(model.device, copy=True)
        logits = network.logits(x)
        return Told(
            arrays=[_carrying(logits.view(BFLOAT16_BITS) if logits.dtype is torch.bfloat16 else logits)]
        )


def _batch(ask: Ask) -> list[Tensor]:
    return [torch.from_numpy(each.carried().copy()) for each in (ask.x, ask.y) if each]


def _forms(tensors: Iterable[Tensor]) -> list[object]:
    return [(each.shape, each.dtype) for each in tensors]


def _carrying(tensor: Tensor) -> Array:
    return Array.carrying(tensor.cpu().numpy())


def _cut(vector: Tensor, like: Sequence[Tensor]) -> list[Tensor]:
    sizes = [each.numel() for each in like]
    parts = torch.split(vector[: sum(sizes)], sizes)
    return [part.view(each.shape) for part, each in zip(parts, like, strict=True)]


@torch.no_grad()
def _copy(targets: Iterable[Tensor], sources: Iterable[Tensor]) -> None:
    """In one kernel for each pair of types."""
    groups: dict[object, list[tuple[Tensor, Tensor]]] = defaultdict(list)
    for target, source in zip(targets, sources, strict=True):
        groups[target.dtype, source.dtype, source.is_contiguous()].append((target, source))
    for pairs in groups.values():
        torch._foreach_copy_([target for target, _ in pairs], [source for _, source in pairs])
