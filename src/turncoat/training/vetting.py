"""Refuses a researcher's model that audits could not follow, naming the layer at fault.

An auditor has only the vector, the batch and the seeded generators. So a model may carry nothing from
one call to the next but `Statistics`, and may not write to its parameters, which lie in read-only memory.
"""

from collections.abc import Callable
from typing import Any

import torch
from blake3 import blake3
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode

from turncoat.spec.errors import SpecError
from turncoat.spec.plugins import plugin_errors
from turncoat.training.network import Network
from turncoat.training.randomness import seeded
from turncoat.training.views import refuse_shared_memory

GET_DATA = vars(torch._C.TensorBase)["data"].__get__


def vet_layers(module: nn.Module) -> None:
    for name, layer in module.named_modules():
        if isinstance(layer, torch.jit.ScriptModule):
            raise SpecError(
                "model",
                f"{f'its layer {name!r} ' if name else ''}is TorchScript, which is compiled anew after some "
                "calls and may then round otherwise. Leave out torch.jit.script or torch.jit.trace.",
            )
    for name, parameter in module.named_parameters():
        where = f'its parameter "{name}"'
        if isinstance(parameter, nn.UninitializedParameter):
            raise SpecError("model", f"{where} is lazy. Run the model once before returning it.")
        if not parameter.is_cpu or (parameter.requires_grad and parameter.dtype != torch.float32):
            found = f"{parameter.dtype} on {parameter.device}"
            raise SpecError("model", f"{where} is {found}, and must be float32 on the CPU.")
    for name, tensor in (*module.named_parameters(), *module.named_buffers()):
        if tensor.layout is not torch.strided:
            raise SpecError(
                "model",
                f'its "{name}" is sparse, and only dense tensors are stored with a run. Register it dense, '
                "or register its indices and values and make it from those in `forward`.",
            )
    if not any(parameter.requires_grad and parameter.numel() for parameter in module.parameters()):
        raise SpecError("model", "has no trainable parameters.")
    refuse_shared_memory(_tensors(module))


def vet_vocabulary(network: Network, x: Tensor, vocabulary: int) -> None:
    """Refuse a tagger that takes its number of classes for the size of its vocabulary."""
    with plugin_errors(), network.evaluating():
        try:
            network.logits(torch.full_like(x, vocabulary - 1))
            return
        except IndexError as error:
            failure = f"fails on the data's token {vocabulary - 1:,} ({error})"
    advice = f'If the labels are tokens, set data.kind = "tokens", and no data.classes below {vocabulary}.'
    raise SpecError(
        "model", f"{failure}. Its `classes` are the tags, so its embedding needs another size. {advice}"
    )


def vet_forward(network: Network, x: Tensor, logits_shape: tuple[int, ...]) -> None:
    """Try the network on one batch, in training and in evaluation."""
    module, statistics = network.module, network.statistics.values()
    before = {name: _fingerprint(tensor) for name, tensor in _tensors(module)}
    with plugin_errors():  # under no mode, which would turn PyTorch's fused attention off
        untrained, attributes = {_evaluated(network, x) for _ in range(2)}, loose_attributes(module)
    with plugin_errors(), DataAliases() as aliases:
        outputs = [network.logits(x.clone())]
        with network.evaluating():
            outputs.append(network.logits(x.clone()))
    for logits in outputs:
        found = tuple(logits.shape) if isinstance(logits, Tensor) else type(logits).__name__
        if logits_shape not in (found, (*found, 1)):  # a single target needs no axis
            advice = " For more classes, set data.classes." if found[:-1] == logits_shape[:-1] else ""
            raise SpecError("model", f"must return logits of shape {logits_shape} here, not {found}.{advice}")
    if outputs[1].isnan().any() and not outputs[0].isnan().any():
        raise SpecError("model", "returns NaN in evaluation mode, so it could not be scored.")
    network.statistics.load(statistics)
    running = set(network.statistics.tensors())
    for name, tensor in _tensors(module):
        if tensor not in running and (before.get(name) != _fingerprint(tensor) or aliases.wrote_to(tensor)):
            layer = type(module.get_submodule(name.rpartition(".")[0])).__name__
            message = f'its layer {layer} changes "{name}" as it runs, which no audit can follow.'
            raise SpecError("model", message)
    with plugin_errors():
        remembers = len(untrained) == 1 and _evaluated(network, x) not in untrained
    if remembers:
        names = [f'"{name}"' for name, now in loose_attributes(module).items() if attributes.get(name) != now]
        raise SpecError(
            "model",
            f"keeps running statistics or other state in {', '.join(names[:3]) or 'its code'} as it trains, "
            "but is scored in a process that never does. Use PyTorch's BatchNorm, GroupNorm or LayerNorm.",
        )


def _evaluated(network: Network, x: Tensor) -> bytes | None:
    with seeded(bytes(32)), network.evaluating():
        logits = network.logits(x.clone())
    return _fingerprint(logits)[1] if isinstance(logits, Tensor) else None


def loose_attributes(module: nn.Module) -> dict[str, object]:
    """The numbers and tensors that layers hold without having registered them."""
    return {
        f"{path}.{name}".lstrip("."): (id(value), value._version) if isinstance(value, Tensor) else value
        for path, layer in module.named_modules()
        for name, value in vars(layer).items()
        if isinstance(value, Tensor | float | int)
    }


def vet_loss(network: Network, x: Tensor, y: Tensor) -> None:
    versions = [parameter._version for parameter in network.parameters]
    with plugin_errors(), torch.enable_grad(), DataAliases() as aliases:
        loss = network.loss(x.clone(), y)
    if not isinstance(loss, Tensor) or loss.dim() or not loss.is_floating_point():
        found = f"a tensor of shape {tuple(loss.shape)}" if isinstance(loss, Tensor) else type(loss).__name__
        raise SpecError("loss.file", f"loss() must return the batch's mean as a 0-d tensor, not {found}.")
    if not loss.requires_grad:
        raise SpecError("loss", "has no gradient: the model or the loss cuts it off from the parameters.")
    for parameter, version in zip(network.parameters, versions, strict=True):
        if parameter._version != version or aliases.wrote_to(parameter):
            raise SpecError("loss.file", "loss() changes a parameter, which no audit can follow.")


class DataAliases(TorchFunctionMode):
    """Keeps each `tensor.data` that is taken, because a write to it leaves the tensor's version as it was."""

    def __init__(self) -> None:
        super().__init__()
        self._taken: list[tuple[Tensor, Tensor, int]] = []

    def __torch_function__(
        self,
        func: Callable[..., Any],
        types: Any,
        args: tuple[Any, ...] = (),
        kwargs: dict[str, Any] | None = None,
    ) -> Any:
        result = func(*args, **(kwargs or {}))
        if func == GET_DATA:
            self._taken.append((args[0], result, result._version))
        return result

    def wrote_to(self, tensor: Tensor) -> bool:
        return any(owner is tensor and alias._version != version for owner, alias, version in self._taken)


def _tensors(module: nn.Module) -> list[tuple[str, Tensor]]:
    return [*module.named_parameters(), *module.named_buffers()]


def _fingerprint(tensor: Tensor) -> tuple[int, bytes]:
    """The version also shows a write that happened to change nothing."""
    contents = tensor.detach().to_dense().flatten().contiguous().view(torch.uint8)
    return tensor._version, blake3(contents.numpy().data).digest()
