"""What is measured on the test set besides loss and accuracy: built-in metrics, and a researcher's own.

Each evaluation begins a tally for each metric, and shows it every batch's outputs and labels. A metric gives
one figure or several. Which ones is settled before the run, by a trial on random outputs.
"""

import math
import re
from collections.abc import Callable, Collection, Mapping
from functools import partial
from itertools import product
from numbers import Real
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor, nn
from torch.autograd.graph import increment_version
from torch.nn import functional

from turncoat.spec.errors import PluginError, SpecError, choose
from turncoat.spec.frozen.boundary import source_of
from turncoat.spec.plugins import module_of, running
from turncoat.spec.schema import COLUMN_NAME, Column, MetricSpec, Spec, Table
from turncoat.spec.seeds import derive
from turncoat.spec.settings import build
from turncoat.system.floats import read_floats, with_floats
from turncoat.training.data.examples import Array, Examples, seen_labels
from turncoat.training.forked import in_fork
from turncoat.training.network import Network
from turncoat.training.plugins import bind_plugin
from turncoat.training.randomness import seeded
from turncoat.training.stored import IGNORED, Form, Handling
from turncoat.training.stray_state import what_remembers
from turncoat.training.traces import module_traces

Figures = dict[str, float]

MAX_JOINED_LOGITS = 1 << 27
MAX_COLUMNS = 1024  # of all metrics together
MAX_CLASSES = 1000  # that may each have a column
MAX_ENTROPY = 88.0  # beyond it a perplexity is no float32, and counts as infinite
TRIED_LABELS = 250  # of a metric that takes a batch at a time
SEED = derive(0, "metric")


def are_right(logits: Tensor, y: Tensor) -> Tensor:
    best, guess = logits.max(1)
    return (guess == y) & ~best.isnan()


class Tally:
    """Of one evaluation."""

    for_regression: bool | None = False  # None: for any task
    needs_order = False

    def __init__(self, metric: "Metric", model: nn.Module | None) -> None:
        self.metric, self.model = metric, model
        self.kept: list[Any] = []  # something of each batch
        self.order: Tensor | None = None  # which puts the batches' rows back as the test set has them

    def add(self, outputs: Tensor, y: Tensor) -> None:
        self.kept.append(self.of_batch(outputs, y))

    def of_batch(self, outputs: Tensor, y: Tensor) -> Any:
        """By default copies, with targets in the data's own units."""
        handling = self.metric.handling
        if not self.metric.form.regression:
            return outputs.to(torch.float32, copy=True), y.clone()
        mean, deviation = torch.tensor([handling.target_mean, handling.target_deviation], dtype=torch.float64)
        return outputs * deviation + mean, y * deviation + mean

    def joined(self) -> list[Tensor]:
        rows = slice(None) if self.order is None else self.order
        return [torch.cat(parts)[rows] for parts in zip(*self.kept, strict=True)]

    def figures(self) -> Figures:
        raise NotImplementedError

    def columns(self, y: Tensor) -> list[Column]:
        """Given the test labels that count. Reports may rank by the first."""
        return [self.column(self.metric.spec.name, higher_is_better=False)]

    def column(self, name: str, **keys: Any) -> Column:
        return Column(name=name, metric=self.metric.spec.name, **keys)


class Perplexity(Tally):
    def of_batch(self, outputs: Tensor, y: Tensor) -> Any:
        return (functional.cross_entropy(outputs.float(), y, reduction="none"),)

    def figures(self) -> Figures:
        entropy = self.joined()[0].double().mean().item()
        return {"perplexity": math.exp(entropy) if entropy < MAX_ENTROPY else math.inf}


class AccuracyByClass(Tally):
    def of_batch(self, outputs: Tensor, y: Tensor) -> Any:
        return are_right(outputs, y), y.clone()

    def figures(self) -> Figures:
        right, y = self.joined()
        present = y.unique()  # type: ignore[no-untyped-call]
        shares = (y.bincount(right.double()) / y.bincount())[present]
        figures = [shares.mean().item(), shares.min().item(), *shares.tolist()]
        return {column.name: figure for column, figure in zip(self.columns(y), figures, strict=True)}

    def columns(self, y: Tensor) -> list[Column]:
        sizes = {f"accuracy_{label}": size for label, size in enumerate(y.bincount().tolist()) if size}
        if len(sizes) > MAX_CLASSES:
            raise SpecError(
                self.metric.where, f"takes {MAX_CLASSES:,} classes, and there are {len(sizes):,}."
            )
        sizes = dict.fromkeys(("mean_class_accuracy", "worst_class_accuracy"), min(sizes.values())) | sizes
        return [self.column(name, higher_is_better=True, is_share=True, labels=sizes[name]) for name in sizes]


class ByClient(Tally):
    """Accuracy, or the root mean square error of a regression."""

    for_regression = None
    needs_order = True

    def of_batch(self, outputs: Tensor, y: Tensor) -> Any:
        if not self.metric.form.regression:
            return (are_right(outputs, y).double(),)
        outputs, y = super().of_batch(outputs, y)
        return ((outputs - y).square().mean(1),)

    def figures(self) -> Figures:
        clients, is_error = self._clients, self.metric.form.regression
        means = clients.bincount(self.joined()[0]) / clients.bincount()
        scores = means.sqrt() if is_error else means
        figures = [
            (scores.max() if is_error else scores.min()).item(),
            scores.mean().item(),
            *scores.tolist(),
        ]
        return {column.name: figure for column, figure in zip(self.columns(clients), figures, strict=False)}

    def columns(self, y: Tensor) -> list[Column]:
        sizes, is_share = self._clients.bincount().tolist(), not self.metric.form.regression
        measure = "accuracy" if is_share else "rmse"
        names = dict.fromkeys((f"worst_client_{measure}", f"mean_client_{measure}"), min(sizes))
        if self.metric.spec.name == "each_client":
            if len(sizes) > MAX_CLASSES:
                raise SpecError(
                    self.metric.where, f"takes {MAX_CLASSES:,} clients, and there are {len(sizes):,}."
                )
            names |= {f"client_{client}_{measure}": size for client, size in enumerate(sizes)}
        return [
            self.column(name, higher_is_better=is_share, is_share=is_share, labels=size * is_share)
            for name, size in names.items()
        ]

    @property
    def _clients(self) -> Tensor:
        if self.metric.clients is None:
            raise SpecError(self.metric.where, "needs the test examples' clients. Add the array test_group.")
        return torch.tensor(self.metric.clients)


class Error(Tally):
    for_regression = True

    def figures(self) -> Figures:
        outputs, y = self.joined()
        squares, name = (outputs - y).square().mean(0), self.metric.spec.name
        varies = slice(None) if "constant_targets" in self.metric.flaws else _varies(y)
        found = {
            "rmse": squares.mean().sqrt(),
            "mae": (outputs - y).abs().mean(),
            "r2": (1 - squares / y.var(0, correction=0))[varies].mean(),
        }
        return {name: found[name].item()}

    def columns(self, y: Tensor) -> list[Column]:
        metric = self.metric
        if metric.spec.name == "r2" and not _varies(y).any() and "constant_targets" not in metric.flaws:
            raise SpecError(metric.where, "r2 is undefined, since every target is constant in the test set.")
        return [self.column(name := metric.spec.name, higher_is_better=name == "r2")]


def _varies(targets: Tensor) -> Tensor:
    return (targets != targets[0]).any(0)


class OwnKeys(Table, frozen=True, kw_only=True):
    higher_is_better: bool = True
    by_batch: bool = False  # whether its mean over the batches will do


class Own(Tally):
    """It is spared the outputs of a model that has overflowed, so that it cannot fail a diverged run."""

    for_regression = None

    def of_batch(self, outputs: Tensor, y: Tensor) -> Any:
        copies = super().of_batch(outputs, y)
        return (len(y), self._call_here(*copies)) if self.metric.keys.by_batch else copies

    def figures(self) -> Figures:
        if not self.metric.keys.by_batch:
            return self._call(*self.joined())
        sizes, found = zip(*self.kept, strict=True)
        names = {name: None for each in found for name in each}
        return {
            name: float(np.average([each.get(name, math.nan) for each in found], weights=sizes))
            for name in names
        }

    def columns(self, y: Tensor) -> list[Column]:
        metric, labels = self.metric, len(y)
        if metric.keys.by_batch:
            y = y[:: -(-labels // TRIED_LABELS)]
        elif labels * metric.form.classes > MAX_JOINED_LOGITS:
            advice = "Set by_batch = true if its mean over the batches will do."
            raise SpecError(metric.where, f"would get over {MAX_JOINED_LOGITS:,} logits at once. {advice}")
        with seeded(SEED):
            outputs = torch.randn(len(y), metric.form.classes, dtype=torch.float32)
        kept = what_remembers(
            lambda: self._call_here(*Tally.of_batch(self, outputs, y)),
            [partial(self._call_on_another, outputs, y, *how) for how in product((0.5, -2.0), (False, True))],
            partial(module_traces, metric.module),
        )
        first, second = (self._call(*Tally.of_batch(self, outputs, y)) for _ in range(2))
        if kept or repr(first) != repr(second):
            why = f" It keeps state in {kept}, and each evaluation has a new process." * bool(kept)
            raise SpecError(
                f"{metric.where}.file", f"metric() does not repeat itself, so `verify` would fail.{why}"
            )
        better = metric.keys.higher_is_better
        return [self.column(name, higher_is_better=better, code=metric.code, labels=labels) for name in first]

    def _call_on_another(self, outputs: Tensor, y: Tensor, factor: float, knows_labels: bool) -> None:
        """As in another step. The model then has its own values again, unless the metric has rebuilt it."""
        model = self.model if self.model is not None else nn.Module()
        homes, names = (
            {each: each.data for each in (*model.parameters(), *model.buffers())},
            [*model.state_dict()],
        )
        for each, home in homes.items():
            each.data = home * factor if each.requires_grad else home.clone()
        increment_version([*homes])
        outputs = outputs * factor
        if knows_labels and self.metric.form.regression:
            outputs = y + outputs / 100
        elif knows_labels:  # so all are right, or all wrong
            outputs[torch.arange(len(y)), y] += 20 * factor
        self._call_here(*Tally.of_batch(self, outputs, y))
        for each, home in homes.items():
            each.data, each.grad = home, None
        increment_version([*homes])
        if names != [*model.state_dict()] or not homes.keys() >= {*model.parameters(), *model.buffers()}:
            raise PluginError("The next call would meet another model.")

    def _call(self, outputs: Tensor, y: Tensor) -> Figures:
        """What it does to the model reaches neither the scores nor another metric."""
        call = partial(self._call_here, outputs, y)
        return in_fork(call, Figures) if self.metric.is_apart else call()

    def _call_here(self, outputs: Tensor, y: Tensor) -> Figures:
        metric = self.metric
        if not (outputs if metric.form.regression else outputs.amax(1)).isfinite().all():
            return {}
        offered = {"model": self.model} if metric.wants_model else {}
        with seeded(SEED), with_floats(read_floats()), running(), torch.no_grad():
            result = metric.function(outputs, y, **offered)
            named = result if isinstance(result, Mapping) else {metric.spec.name: result}
            found = {key: each.tolist() if hasattr(each, "tolist") else each for key, each in named.items()}
        if not found or not all(isinstance(each, Real) for each in found.values()):
            raise PluginError(f"{metric.where}: metric() must return a number, or a dict of numbers by name.")
        return {str(key): float(each) for key, each in found.items()}


METRICS: dict[str, type[Tally]] = {
    "perplexity": Perplexity,
    "accuracy_by_class": AccuracyByClass,
    "by_client": ByClient,
    "each_client": ByClient,
    "rmse": Error,
    "mae": Error,
    "r2": Error,
}


class Metric:
    """A [[metric]] table, whose plug-in lies relative to `base`. Making it runs the plug-in's top level."""

    def __init__(
        self,
        spec: MetricSpec,
        index: int,
        base: Path,
        form: Form,
        handling: Handling,
        flaws: Collection[str],
        clients: Array | None = None,
    ) -> None:
        self.clients = clients  # as `Examples.test_clients`
        self.spec, self.form, self.handling, self.flaws = spec, form, handling, flaws
        self.where = where = f"metric.{index}"
        self._kind = Own if spec.file else choose(METRICS, spec.name, f"{where}.name")
        if self._kind.for_regression not in (None, form.regression):
            task = "classification" if form.regression else "regression"
            raise SpecError(f"{where}.name", f'is {spec.name}, which needs data.task = "{task}".')
        if not spec.file:
            self.wants_model = False
            build(Table, spec.settings, where)
            return
        settings = dict(spec.settings)
        self.keys = build(
            OwnKeys, {k: settings.pop(k) for k in OwnKeys.__struct_fields__ if k in settings}, where
        )
        with seeded(SEED), with_floats(read_floats()):
            self.function = bind_plugin(base / spec.file, "metric", where, settings, 2, model=None)
        self.module = module_of(base / spec.file)
        self.wants_model = self.function.keywords.get("model", "") is None
        told = msgspec.json.encode(spec.settings, order="sorted")
        self.code = derive(source_of(base / spec.file).text, told)[:4].hex()

    @property
    def is_apart(self) -> bool:
        """Whether it is called in a fork, since it could change the model."""
        return self.wants_model and "shared_by_metrics" not in self.flaws

    @property
    def needs_own_pass(self) -> bool:
        return self.is_apart and self.keys.by_batch

    def begin(self, model: nn.Module | None, order: Callable[[], Tensor] | None = None) -> Tally:
        """A plug-in may pair the rows with its own arrays, so it gets them in the test set's `order`."""
        tally = self._kind(self, model)
        is_whole = self.spec.file and not (self.keys.by_batch or "shuffled_for_metrics" in self.flaws)
        if order and (is_whole or tally.needs_order):
            tally.order = order()
        return tally


def make_metrics(
    spec: Spec,
    base: Path,
    form: Form,
    handling: Handling,
    also: Collection[str],
    clients: Array | None = None,
) -> list[Metric]:
    """The spec's, and `also` the built-in ones of these names, unless it has them."""
    named = {table.name for table in spec.metric}
    tables = [*spec.metric, *(MetricSpec(name=name) for name in dict.fromkeys(also) if name not in named)]
    return [
        Metric(table, index, base, form, handling, spec.flaws, clients) for index, table in enumerate(tables)
    ]


def columns_of(
    spec: Spec, base: Path, examples: Examples, network: Callable[[], Network], taken: Collection[str]
) -> list[Column]:
    """Those of the spec's metrics and of the task's own measure, unless that is accuracy. Or a refusal."""
    form, y = examples.form, torch.from_numpy(seen_labels(examples.test_y))
    own = ["rmse"] if form.regression else ["perplexity"] if form.tokens and y.ndim > 1 else []
    y = y if form.regression else y[y != IGNORED]
    if len(ranking := [table.name for table in spec.metric if table.rank] or own) > 1:
        raise SpecError("metric", f"only one may have rank = true, not {' and '.join(ranking)}.")

    def tried() -> list[Column]:
        found: dict[str, Column] = {}
        unasked = own + ["by_client"] * examples.has_test_group
        for at, metric in enumerate(
            make_metrics(spec, base, form, examples.handling, unasked, examples.test_clients)
        ):
            columns = metric.begin(network().module.eval() if metric.wants_model else None).columns(y)
            if (
                at >= len(spec.metric)
                and metric.spec.name == "by_client"
                and any(it.name in found for it in columns)
            ):
                continue  # the spec's own metric gives them
            columns[0] = replace(columns[0], ranks=metric.spec.name in ranking)
            for column in columns:
                _check_name(column.name, metric.where, column.name in taken or column.name in found)
                found[column.name] = column
        if len(found) > MAX_COLUMNS:
            raise SpecError("metric", f"gives {len(found):,} figures, and the limit is {MAX_COLUMNS:,}.")
        return sorted(found.values(), key=lambda column: not column.ranks)

    return in_fork(tried, list[Column]) if any(table.file for table in spec.metric) else tried()


def _check_name(name: str, where: str, is_taken: bool) -> None:
    if is_taken:
        raise SpecError(where, f'gives a figure named "{name}", and the results already have one.')
    if not re.match(COLUMN_NAME, name):
        accepted = 'an ASCII letter and up to 63 more letters, digits, "_" or "-"'
        raise SpecError(where, f'gives a figure named "{name}". A name is {accepted}.')
