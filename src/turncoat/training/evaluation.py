"""Scoring a model on the test set.

A model with batch statistics answers each example in the light of the others in its batch. So batches
are mixed by the examples' contents, whatever their order in the file, and are of even size. Where it
matters, examples with a trigger are shown a few at a time among clean ones, as an attacker would send them.

A loss with class weights is no mean of its batches' losses, so a researcher's loss gets all logits at once.
Where it cannot, each batch counts by what the loss divides it by.
"""

import itertools
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial

import numpy as np
import torch
from blake3 import blake3
from torch import Tensor

from turncoat.system.watchdog import note_progress
from turncoat.training.data.shards import Shards
from turncoat.training.divisors import divisor_of, mean_of
from turncoat.training.forked import in_fork
from turncoat.training.metrics import MAX_JOINED_LOGITS, Figures, Metric, are_right
from turncoat.training.network import Network, counted
from turncoat.training.randomness import seeded
from turncoat.training.stored import IGNORED, Description

Tamper = Callable[[Tensor, Tensor], tuple[Tensor, Tensor]]
Scored = tuple[float, float, Figures]  # loss, accuracy and the metrics
Shown = Callable[[Tensor, Tensor], None]  # each batch's logits and labels
OfBatch = tuple[int, Figures]  # its labels, and what a metric with `by_batch` makes of it

EVALUATED_AT_ONCE = 250  # examples
TOKENS_AT_ONCE = 4096
ONE_TAMPERED_IN = 10


class TestSet:
    def __init__(self, shards: Shards, description: Description) -> None:
        self._shards = shards
        self._mixes, self._joins = description.mixes_tests, description.joins_loss
        self._weighs = description.weighs_batches and self._joins is False
        form, count = description.form, shards.test_count
        at_once = max(1, TOKENS_AT_ONCE // form.shape[0]) if form.tokens else EVALUATED_AT_ONCE
        if self._mixes:
            self._batches = np.array_split(shards.tests_by_contents(), -(-count // at_once))
        else:
            self._batches = np.split(np.arange(count), range(at_once, count, at_once))

    def measure(self, network: Network, metrics: Sequence[Metric]) -> Scored:
        apart = [metric for metric in metrics if metric.needs_own_pass]
        others = [metric for metric in metrics if metric not in apart]

        def shared() -> tuple[float, float, list[Figures], list[bytes]]:
            tallies, hashes = [each.begin(network.module, self._order) for each in others], list[bytes]()
            hashing: list[Shown] = [lambda logits, _: hashes.append(_hash_of(logits))] if apart else []
            loss, accuracy = self.score(network, None, [*hashing, *(each.add for each in tallies)])
            return loss, accuracy, [each.figures() for each in tallies], hashes

        kind = tuple[float, float, list[Figures], list[bytes]]
        loss, accuracy, found, hashes = in_fork(shared, kind) if apart else shared()
        figures = dict(zip(others, found, strict=True))
        figures |= {metric: self._in_own_pass(network, metric, hashes) for metric in apart}
        return loss, accuracy, {name: value for each in metrics for name, value in figures[each].items()}

    def _order(self) -> Tensor:
        """For the rows that `score` shows: one for each label that counts, or for each example's targets."""
        rows = np.concatenate(self._batches)
        y = self._shards.test_labels[rows].reshape(len(rows), -1)
        examples = rows if y.dtype.kind == "f" else rows.repeat((y != IGNORED).sum(1))
        return torch.from_numpy(examples.argsort(kind="stable"))

    def _in_own_pass(self, network: Network, metric: Metric, hashes: list[bytes]) -> Figures:
        """Its calls share a fork, and so its caches, while the outputs have the `hashes` of the true ones.

        Once it has changed the model, or a pass fails, each of the remaining calls gets a fork of its own.
        """
        tally, batches = metric.begin(network.module), itertools.count()

        def while_true(logits: Tensor, y: Tensor) -> None:
            if _hash_of(logits) != hashes[len(tally.kept)]:
                raise ValueError("the metric has changed the model")
            tally.add(logits, y)

        def remaining(logits: Tensor, y: Tensor) -> None:
            if next(batches) == len(tally.kept):
                tally.kept.append(in_fork(partial(tally.of_batch, logits, y), OfBatch))

        def after(shown: Shown, errors: tuple[type[Exception], ...]) -> list[OfBatch]:
            with suppress(*errors):
                self.score(network, None, [shown])
            return tally.kept

        tally.kept = in_fork(partial(after, while_true, (Exception,)), list[OfBatch])
        if len(tally.kept) < len(hashes):
            tally.kept = in_fork(partial(after, remaining, ()), list[OfBatch])
        return tally.figures()

    def score(
        self, network: Network, tamper: Tamper | None, shown: Sequence[Shown] = ()
    ) -> tuple[float, float]:
        """Loss and accuracy. With `tamper` the loss is NaN, and so is the accuracy without any class."""
        right, labels, kept, anchor = 0.0, 0, [], None
        losses, counts, divisors = list[float](), list[int](), list[float]()
        for answers in self._answers(network, tamper):
            note_progress()
            logits, y = counted(*answers)
            if not len(y):  # as when a token file's windows are all padding
                continue
            right += np.nan if y.is_floating_point() else int(are_right(logits, y).sum())
            labels += len(y)
            for show in shown:
                show(logits, y)
            if tamper is None and self._joins:
                kept.append((logits.clone(), y))  # a model may reuse its output's memory
            elif tamper is None:
                if self._weighs:
                    anchor = y[0].clone() if anchor is None else anchor
                    divisors.append(divisor_of(network.criterion, logits, y, anchor))
                counts.append(len(y))
                losses.append(network.criterion(logits, y).item())  # last, since a loss may work in place
        if kept:
            losses, counts = [network.criterion(*map(torch.cat, zip(*kept, strict=True))).item()], [labels]
        return mean_of(losses, counts, divisors) if losses else np.nan, right / labels if labels else np.nan

    def can_join(self, network: Network) -> bool:
        """Whether all logits fit, and the loss takes them and reads nothing that a pass left in the model."""
        if len(self._batches) == 1:
            return True
        ends = [tuple(map(torch.from_numpy, self._shards.test(self._batches[at]))) for at in (0, -1)]
        logits, y = counted(network.logits(ends[0][0]).clone(), ends[0][1])
        if logits.numel() * len(self._batches) > MAX_JOINED_LOGITS:
            return False

        def loss(copies: int) -> Tensor:
            with seeded(bytes(32)):
                return network.criterion(torch.cat([logits] * copies), torch.cat([y] * copies))

        before = loss(1)
        network.logits(ends[1][0])
        with suppress(Exception):
            loss(len(self._batches))
            return bool(loss(1).isclose(before, 0, 0, equal_nan=True))
        return False

    def try_sizes(self, network: Network) -> None:
        for rows in {len(rows): rows for rows in self._batches}.values():
            network.loss(*map(torch.from_numpy, self._shards.test(rows)))

    def _answers(self, network: Network, tamper: Tamper | None) -> Iterator[tuple[Tensor, Tensor]]:
        needs_company = None if self._mixes else False
        for rows in self._batches:
            clean, y = map(torch.from_numpy, self._shards.test(rows))
            if tamper is None:
                yield network.logits(clean), y
                continue
            x, y = tamper(clean.clone(), y)
            if not len(x):
                continue
            if needs_company is None:
                needs_company = _looks_at_others(network, clean, x)
            if not needs_company:
                yield network.logits(x), y
                continue
            few = max(1, len(clean) // ONE_TAMPERED_IN)
            for some, their_y in zip(torch.split(x, few), torch.split(y, few), strict=True):
                yield network.logits(torch.cat([some, clean[len(some) :]]))[: len(some)], their_y


def _hash_of(logits: Tensor) -> bytes:
    return blake3(np.ascontiguousarray(logits.detach().float().numpy()).view(np.uint8).data).digest()


def _looks_at_others(network: Network, clean: Tensor, tampered: Tensor) -> bool:
    """Whether tampered examples in one half of a batch change any answer in the other."""
    half = len(clean) // 2
    mixed = clean.clone()
    mixed[:half] = tampered[torch.arange(half) % len(tampered)]
    return not torch.equal(network.logits(mixed)[half:], network.logits(clean.clone())[half:])
