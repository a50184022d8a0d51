"""Checks a spec's model and data, and writes them into a run's bundle.

Audits convict whoever sends an input that recomputation contradicts. So a model is refused here if its
gradient could depend on anything but the vector, the batch and the seeded generators.

A researcher's model is tried in forks. One runs the file's top level, and each of its own forks builds the
model once, as every process of a run does.
"""

import inspect
import shutil
import sys
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import numpy as np
import torch
from blake3 import blake3
from msgspec.structs import replace
from safetensors.torch import save
from torch import Tensor

from turncoat.spec.errors import PluginError, SpecError
from turncoat.spec.frozen.boundary import only_trying
from turncoat.spec.layout import Floats, most_shared, slices_for
from turncoat.spec.plugins import load_plugin, running
from turncoat.spec.schema import MAX_ROWS, Column, Encoding, LossSpec, Spec
from turncoat.spec.seeds import data_seed, derive, generator
from turncoat.spec.task import task_of
from turncoat.system.plugin_process import bar_threads
from turncoat.system.room import free_memory_bytes, usable_cores
from turncoat.training.activations import saved_bytes
from turncoat.training.checked_task import CheckedTask
from turncoat.training.data.examples import Array, Examples
from turncoat.training.data.names import blocks_of
from turncoat.training.data.overlap import refuse_trained
from turncoat.training.data.reading import Precedent
from turncoat.training.data.shards import Poison, write_shards
from turncoat.training.data.sources import load_examples
from turncoat.training.data.splits import check_groups, check_split
from turncoat.training.deal import deal, note_poisoned_rows
from turncoat.training.encoding import TRIALS, why_not_int8
from turncoat.training.evaluation import EVALUATED_AT_ONCE
from turncoat.training.forked import Forks, in_fork
from turncoat.training.loss_vetting import refuse_own_ignoring, refuse_untrained
from turncoat.training.losses import check_loss, make_loss
from turncoat.training.metrics import columns_of
from turncoat.training.models import (
    build_model,
    built_in_activation_bytes,
    built_in_size,
    load_model,
    set_training_mode,
)
from turncoat.training.network import Network
from turncoat.training.own_optimizer import vet_optimizer
from turncoat.training.own_step import vet_own_step
from turncoat.training.own_training import OwnTraining
from turncoat.training.precedent import has_reading, precedent_of, write_reading
from turncoat.training.products import gains_from_every_product
from turncoat.training.randomness import seeded
from turncoat.training.rounded import refuse_rounded_anew
from turncoat.training.served import kind_here
from turncoat.training.shortcuts import allowed_shortcuts, tried_shortcuts
from turncoat.training.state import MODEL_ROW, make_optimizer
from turncoat.training.stored import (
    FIXED_TENSORS_FILE,
    IGNORED,
    INITIAL_MODEL,
    INITIAL_MOMENTA,
    INITIAL_STATE,
    BranchStart,
    Description,
    Form,
    Shortcuts,
    loading_seed,
    map_array,
    read_description,
    write_array,
    write_description,
)
from turncoat.training.stray_state import (
    refuse_remembering_step,
    what_network_remembers,
    what_outlasts_weights,
)
from turncoat.training.task import WAVERS, Task
from turncoat.training.trial import Trial, Trials
from turncoat.training.unchanged import are_stored, values_of
from turncoat.training.vetting import vet_forward, vet_layers, vet_loss, vet_vocabulary
from turncoat.training.views import refusing_views

T = TypeVar("T")

MAX_BATCH = 65_536
MAX_REPEATS = 4096  # of a plug-in's gradient
REPEATS_S = 1.0  # they only refuse a bad model early, so a slow one gets fewer
COPIES_SIDE_BY_SIDE = 32  # of a model and its activations, that the forks of a trial may hold at once
FAR_STATISTICS = 1e6  # as a count of batches, beyond any warm-up
BY_BATCHES = (
    "the test loss is a mean over batches. The loss cannot be given the whole "
    "test set, which is too large for it, or it reads what a pass leaves in the model"
)
NO_SEED = derive(0, "loading")  # for what must be the same under every seed

_chosen: dict[tuple[bytes, Path], Encoding] = {}


class TaskInfo(NamedTuple):
    size: int
    probe: bytes
    remarks: dict[str, str]  # on how the data was read, and on the encoding
    examples: bytes  # the hash of what a data plug-in gives under one fixed seed
    stored_examples: bytes  # and of what it gave for the run
    some_tests: tuple[Tensor, Tensor]  # examples and labels, as a model sees them
    columns: list[Column]
    device: str  # its kind, if the task is yet to be given to `move_to_device`


def check_task(
    spec: Spec, base: Path, taken: Collection[str] = (), trials: Trials | None = None
) -> CheckedTask:
    """Refuse a model or data that cannot run. No metric may have a name that is `taken`."""
    examples = _checked_examples(spec, base, base, loading_seed(spec))
    size, fixed_bytes = _built_in_size(spec, examples), 0
    needs_values = spec.optimizer.file or spec.worker.file
    if not needs_values and (trial := _kept_trial(spec, examples, trials)):
        size, saved, fixed_bytes = trial.size, trial.activation_bytes, trial.fixed_bytes
    elif spec.model.file or spec.loss != LossSpec() or needs_values:
        work = partial(_tried_model, spec, base, examples, bool(trials), _room() if trials else 0)
        model, sizes, trial = _own(spec, work, tuple[Floats, list[int], Trial])
        if trials:
            trials.keep(_hash_of_tried(spec, examples), trial)
        vet_optimizer(spec, base, model, sizes)
        if spec.worker.function == "train":
            in_fork(lambda: OwnTraining(spec.worker, base) is None, bool)
        elif spec.worker.file:
            in_fork(partial(vet_own_step, spec.worker, base, model, sizes), None)
            in_fork(partial(refuse_remembering_step, spec.worker, base, model, sizes, spec.steps), None)
        size, saved, fixed_bytes = trial.size, trial.activation_bytes, trial.fixed_bytes
    else:
        saved = _weighed(
            spec, partial(built_in_activation_bytes, spec.model, examples.form, size, spec.data.batch)
        )
    _columns(spec, base, examples, taken)
    shards_bytes = 8 * len(examples.train_x)
    data_bytes = shards_bytes + sum(array.nbytes for array in examples.to_store.values())
    return CheckedTask(size, examples.form, data_bytes, saved, fixed_bytes, examples=len(examples.train_x))


def prepare_task(
    spec: Spec,
    folder: Path,
    poison: Poison | None = None,
    base: Path | None = None,
    sharers: Collection[int] = (),
    start: BranchStart | None = None,
    before_0_4: bool = False,
    trials: Trials | None = None,
) -> TaskInfo:
    """Write the task into `folder`, which already holds its plug-ins. `data.path` lies relative to `base`.

    `sharers` hold all the data between them, by default everyone. Nothing that is written names them.
    `before_0_4` makes the task that a release before that one would have made.
    """
    device = kind_here(spec.compute)
    model_seed, drawn_from = derive(spec.seed, "model"), loading_seed(spec)
    if start is not None:  # a model may draw constants, and a data plug-in its examples
        theirs = read_description(start.bundle)
        model_seed, drawn_from = theirs.model_seed, loading_seed(start.spec, start.bundle)
        before_0_4 = not theirs.sets_training_mode
    with only_trying():
        examples = _checked_examples(spec, folder, base or folder, NO_SEED if spec.data.file else drawn_from)
    source = _hash_of(examples) if spec.data.file else b""
    _built_in_size(spec, examples)
    encoding, remarks = _encoding(spec, folder, examples, trials)
    before = None
    if start is not None:
        del examples
        examples, before = _branch_examples(spec, folder, base or folder, drawn_from, start.bundle)
    elif spec.data.file:  # last, since the model gets what this call writes
        del examples
        examples = _checked_examples(spec, folder, base or folder, drawn_from)
    if before_0_4:
        examples = examples.with_labels_as_classes()
    _built_in_size(spec, examples)
    shards = deal(spec, examples, sharers, start)
    with seeded(derive(spec.seed, "poison")):
        write_shards(folder, examples, shards, poison)
    note_poisoned_rows(folder, shards)
    may_be_tiny = spec.data.split == "dirichlet" or spec.workers > MAX_ROWS
    if may_be_tiny and (few := sum(len(rows) <= spec.data.batch for rows in shards)):
        remarks["data.split"] = f"{few:,} of {len(shards):,} shards hold at most one batch, with any top-up"
    write_reading(folder, examples.reading, before)

    description = Description(
        workers=spec.workers,
        slices=slices_for(spec),
        size=0,
        encoding=encoding,
        batch=spec.data.batch,
        worker_momentum=spec.optimizer.worker_momentum,
        worker=replace(spec.worker, local_rate=make_optimizer(spec).local_rate()),
        compute=spec.compute,
        model=spec.model,
        loss=spec.loss,
        form=examples.form,
        handling=examples.handling,
        model_seed=model_seed,
        top_seed=_top_seed(spec, model_seed),
        data_seed=data_seed(spec.seed),
        loading_seed=drawn_from if start else b"",
        sets_training_mode=not before_0_4,
        mixes_tests=True,
        contains_floats=True,
        has_one_thread=spec.has_own_gradient,
        weighs_batches="batches_by_labels" not in spec.flaws,
        lends_module="copied_module" not in spec.flaws,
        steps_before=spec.origin.steps_before if spec.origin else 0,
        sends_from=spec.origin.sends_from if spec.origin else 0,
        has_momentum=bool(start and start.momenta),
    )
    trial = _kept_trial(spec, examples, trials)
    forks = Forks(bool(trial and 4 * trial.size + trial.fixed_bytes + trial.activation_bytes < _room()))
    write = partial(_write_model, spec, folder, examples, description, start, bool(trial), forks)
    probe = _own(spec, write, bytes)
    stored = read_description(folder)
    vet_optimizer(spec, folder, map_array(folder, INITIAL_MODEL)[: stored.size], stored.sizes)
    some_tests = examples.test_x[:EVALUATED_AT_ONCE], examples.test_y[:EVALUATED_AT_ONCE]
    remarks |= examples.remarks | ({"scores.loss": BY_BATCHES} if stored.joins_loss is False else {})
    columns = _columns(spec, folder, examples)
    given = _hash_of(examples) if spec.data.file else b""
    return TaskInfo(stored.size, probe, remarks, source, given, _seen(examples, *some_tests), columns, device)


def refuse_read_statistics(spec: Spec, folder: Path) -> None:
    """For a run with attackers, who have no say in the running statistics. Training must not gain by that."""

    def are_read() -> bool:
        moved = (task := Task(folder)).initial_model.copy()
        moved[-task.layout.statistics :] += FAR_STATISTICS
        return len({task.gradient(each, 1, 0)[0].tobytes() for each in (task.initial_model, moved)}) > 1

    if spec.has_own_gradient and read_description(folder).statistics and in_fork(are_read, bool):
        raise SpecError(
            "model.file" if spec.model.file else "loss.file" if spec.loss.file else "worker.file",
            "reads running statistics as it trains. Only honest workers set those, so the gradient would "
            "know who attacks. Train with the batch's statistics, or leave the layer in eval() mode.",
        )


def move_to_device(folder: Path, task: TaskInfo) -> TaskInfo:
    """Probe a prepared task there. That takes new processes, so its plug-ins' files must be in `folder`."""
    write_description(folder, replace(read_description(folder), device=task.device))

    def probe() -> bytes:
        found = (served := Task(folder)).probe()
        served.try_evaluation()
        return found

    return task._replace(probe=in_fork(probe, bytes))


def _columns(spec: Spec, plugins: Path, examples: Examples, taken: Collection[str] = ()) -> list[Column]:
    return columns_of(spec, plugins, examples, partial(_new_network, spec, plugins, examples, NO_SEED), taken)


def _own(spec: Spec, work: Callable[[], T], kind: Any) -> T:
    """For work that builds the model."""
    return in_fork(work, kind) if spec.keeps_model_apart else work()


def _room() -> int:
    """The bytes of a model and its activations below which its trials are made side by side."""
    return free_memory_bytes() // COPIES_SIDE_BY_SIDE if usable_cores() > 1 else 0


def _write_model(
    spec: Spec,
    folder: Path,
    examples: Examples,
    draft: Description,
    start: BranchStart | None,
    is_tried: bool,
    forks: Forks,
) -> bytes:
    """Write the initial model, and `draft` with the model's part filled in. Returns the probe."""
    bar_threads(spec.has_own_gradient)
    with seeded(draft.model_seed):
        load_model(spec.model, folder)
    if not is_tried and (spec.model.file or spec.loss != LossSpec()):
        _own(
            spec,
            lambda: _vet(spec, folder, examples, _new_network(spec, folder, examples, draft.model_seed)),
            None,
        )
    description = _own(spec, partial(_stored_model, spec, folder, examples, draft), Description)
    if start is not None:
        _take_over(start, folder, examples.form, description.size)
    is_tested = description.shortcuts not in ("loose", "none")
    if start is not None and start.keeps_loss:
        description = replace(description, shortcuts=read_description(start.bundle).shortcuts)
        is_tested = False
    write_description(folder, description)
    with forks:
        early = _probing(spec, folder, description, forks) if forks.side_by_side else None
        if is_tested and (found := tried_shortcuts(folder, description, forks)) != description.shortcuts:
            description, early = replace(description, shortcuts=found), None
        probe, joins_loss = (early or _probing(spec, folder, description, forks))()
    write_description(folder, replace(description, joins_loss=joins_loss))
    return probe


def _stored_model(spec: Spec, folder: Path, examples: Examples, draft: Description) -> Description:
    network = _new_network(spec, folder, examples, draft.model_seed)
    draft = replace(draft, size=network.size, statistics=network.statistics.size)
    if "median_statistics" not in spec.flaws:
        draft = replace(draft, norms=network.statistics.norms)
    write_array(folder, INITIAL_MODEL, network.vector(draft.layout.padded))
    fixed = {name: tensor.detach().contiguous().clone() for name, tensor in network.fixed_tensors().items()}
    (folder / FIXED_TENSORS_FILE).write_bytes(save(fixed))
    if spec.model.file and "scored_apart" not in spec.flaws:
        draft = replace(draft, scores_here=bool(spec.loss.file) or any(table.file for table in spec.metric))
    draft = replace(draft, bars_tf32=spec.compute.device != "cpu" and "asked_tf32" not in spec.flaws)
    if {"stray_tensors", "untrained_parameters"}.isdisjoint(spec.flaws):
        draft = replace(draft, refuses_strays=spec.has_own_gradient)
    draft = replace(draft, renews_caches=network.renews_caches)
    if spec.model.file and draft.sets_training_mode:
        draft = replace(draft, every_product=_needs_every_product(spec, network, examples))
    if spec.has_own_gradient and "loose_shortcuts" not in spec.flaws:
        wanted: Shortcuts = "watched" if "shared_factors" in spec.flaws else "copied"
        wanted = "checked" if "unseen_node_hooks" in spec.flaws else wanted
        draft = replace(draft, shortcuts=allowed_shortcuts(network.module, wanted))
    return replace(draft, sizes=tuple(each.numel() for each in network.parameters))


def _take_over(start: BranchStart, folder: Path, form: Form, size: int) -> None:
    theirs = read_description(start.bundle)
    if (theirs.form, theirs.size) != (form, size):
        found = f"{theirs.size:,} parameters for {theirs.form}, and this spec has {size:,} for {form}"
        raise SpecError("--from", f"that run has {found}.")
    shutil.copyfile(start.bundle / FIXED_TENSORS_FILE, folder / FIXED_TENSORS_FILE)
    write_array(folder, INITIAL_MODEL, start.state[MODEL_ROW])
    write_array(folder, INITIAL_STATE, start.state)
    if start.momenta:
        write_array(folder, INITIAL_MOMENTA, np.stack(start.momenta))


def _branch_examples(
    spec: Spec, plugins: Path, base: Path, seed: bytes, origin: Path
) -> tuple[Examples, Precedent]:
    """Read as the run with the bundle `origin` read its own, and with no test example that it trained on."""
    where = "data.file" if spec.data.file else "data.path"
    is_stream = not spec.data.file and spec.data.name in ("text", "tokens")
    before = precedent_of(origin) if has_reading(origin) else None
    load = partial(_checked_examples, spec, plugins, base, seed, before)
    examples = load()
    own_sets = ("train_x", "train_y", "test")
    if (
        spec.data.file
        and not are_stored(examples, origin, own_sets)
        and _hash_of(load()) != _hash_of(examples)
    ):
        advice = "Draw only from the global generators, which are seeded, or load the origin's examples."
        raise SpecError(where, f"does not repeat itself, so a branch would get other examples. {advice}")
    if not (before or is_stream or are_stored(examples, origin, own_sets[:2])):
        raise SpecError(
            where,
            "gives other training examples than this branch's origin had, whose release did not store their "
            "scale, labels and columns. Branch for one step with the data as it was, and then from that run.",
        )
    before = before or precedent_of(origin, examples.reading)
    refuse_trained(examples.test_x, examples.scaling.apply, before, is_stream, where)
    refuse_rounded_anew(examples, origin, where)
    return examples, before


def _checked_examples(
    spec: Spec, plugins: Path, base: Path, seed: bytes, before: Precedent | None = None
) -> Examples:
    if spec.data.batch > MAX_BATCH:
        raise SpecError("data.batch", f"accepts at most {MAX_BATCH:,}.")
    check_split(spec.data)
    with seeded(seed):
        examples = load_examples(spec.data, plugins, base, spec.flaws, before)
    if examples.was_misread and "misread_data" in spec.flaws:
        raise SpecError("data", "was misread by an earlier release, and gives other examples now.")
    if len(examples.train_x) < spec.workers:
        raise SpecError("workers", f"is more than the data's {len(examples.train_x):,} training examples.")
    check_groups(spec, examples.train_group)
    check_loss(spec.loss, examples.form)
    return examples


def encoding_of(spec: Spec, base: Path, trials: Trials | None = None) -> Encoding:
    """What `prepare_task` will choose. Specs that differ in nothing that bears on it share one trial."""
    if spec.exchange.encoding != "auto":
        return spec.exchange.encoding
    if (key := (task_of(spec), base)) not in _chosen:
        _chosen[key] = _encoding(spec, base, _checked_examples(spec, base, base, NO_SEED), trials)[0]
    return _chosen[key]


def _encoding(
    spec: Spec, plugins: Path, examples: Examples, trials: Trials | None
) -> tuple[Encoding, dict[str, str]]:
    """With a remark if the choice is not the usual one."""
    if spec.exchange.encoding != "auto":
        return spec.exchange.encoding, {}
    if spec.worker.file:
        reason = "the workers' own step may leave values of any size"
    elif (trial := _kept_trial(spec, examples, trials)) and trial.why_not_int8 is not None:
        reason = trial.why_not_int8
    else:
        reason = _own(spec, partial(_why_not_int8, spec, plugins, examples), str)
    if not reason:
        return "int8", {}
    if spec.exchange.path == "sums":
        advice = 'Leave it out, or insist with exchange.encoding = "int8".'
        raise SpecError("exchange.path", f'"sums" needs 8-bit inputs, but {reason}. {advice}')
    return "float32", {"exchange.encoding": f"inputs are float32, because {reason}"}


def _why_not_int8(spec: Spec, plugins: Path, examples: Examples) -> str:
    torch.set_num_threads(1)
    network = _new_network(spec, plugins, examples, NO_SEED)
    try:
        return _tried_in_8_bits(spec, examples, network)
    except PluginError:
        _vet(spec, plugins, examples, network)  # so that it is refused in the usual words
        raise


def _tried_in_8_bits(spec: Spec, examples: Examples, network: Network) -> str:
    with seeded(NO_SEED), running():
        batches = _drawn_batches(spec, examples)
        return why_not_int8(network, batches, most_shared(spec), spec.optimizer.worker_momentum)


def _drawn_batches(spec: Spec, examples: Examples) -> Iterator[tuple[Tensor, Tensor]]:
    drawn = generator(NO_SEED).integers(len(examples.train_x), size=(TRIALS, spec.data.batch))
    return (_seen(examples, examples.train_x[rows], examples.train_y[rows]) for rows in drawn)


def hash_of_source(spec: Spec, base: Path) -> bytes:
    return _hash_of(_checked_examples(spec, base, base, NO_SEED))


def with_settled_source(spec: Spec, base: Path, task: TaskInfo, has_written: bool) -> TaskInfo:
    """A data plug-in's files may have changed between the call that names its data and that for the run.

    If it `has_written`, that may be its own doing, as when it keeps a random split.
    """
    now = hash_of_source(spec, base)
    if now in (task.examples, task.stored_examples):
        return task._replace(examples=now)
    if now != hash_of_source(spec, base):
        return task  # it draws from a generator of its own
    if has_written:
        return task._replace(examples=now)
    raise SpecError("data.file", "its data has changed while the run started. Give the command again.")


def trial_values(spec: Spec, base: Path, examples: Examples) -> tuple[dict[str, Array], Array]:
    """A new model's tensors by name, and its gradient on the first examples."""
    torch.set_num_threads(1)
    network = _new_network(spec, base, examples, NO_SEED)
    named = [*network.module.named_parameters(), *network.module.named_buffers()]
    model = {name: values_of(tensor).copy() for name, tensor in named}
    with seeded(NO_SEED), running(), torch.enable_grad():
        torch.autograd.backward(network.loss(*_trial_batch(spec, examples)))
    parts = [torch.zeros_like(each) if each.grad is None else each.grad for each in network.parameters]
    return model, values_of(torch.cat([each.to_dense().reshape(-1) for each in parts]))


def _hash_of(examples: Examples) -> bytes:
    digest = blake3()
    for array in examples.to_store.values():
        for block in blocks_of(array):
            digest.update(block.reshape(-1).view(np.uint8).data)
    return digest.digest()


def _new_network(spec: Spec, plugins: Path, examples: Examples, seed: bytes) -> Network:
    bar_threads(spec.has_own_gradient)
    with seeded(seed):
        module = build_model(spec.model, examples.form, plugins)
    with running():
        set_training_mode(module)
    vet_layers(module)
    network = Network(module, make_loss(spec.loss, module, plugins, _top_seed(spec, seed)))
    network.renews_caches = spec.has_own_gradient and "stale_caches" not in spec.flaws
    return network


def _top_seed(spec: Spec, model_seed: bytes) -> bytes | int:
    """The model's, since a branch keeps that."""
    return 0 if "unseeded_top_levels" in spec.flaws else model_seed


def _built_in_size(spec: Spec, examples: Examples) -> int:
    """The number of a built-in model's parameters, or its refusal."""
    labels = 1 if examples.form.regression else examples.train_y[0].size
    return 0 if spec.model.file else built_in_size(spec.model, examples.form, labels)


def _tried_model(
    spec: Spec, plugins: Path, examples: Examples, is_kept: bool, room_bytes: int
) -> tuple[Floats, list[int], Trial]:
    """With an initial vector and the sizes of its parameters. One that `is_kept` answers later checks too."""
    torch.set_num_threads(1)
    network, reason, settings = _new_network(spec, plugins, examples, NO_SEED), None, []
    fixed_bytes, saved = sum(each.nbytes for each in network.fixed_tensors().values()), None

    def weighed() -> int:
        with running():
            return _weighed(
                spec, partial(saved_bytes, partial(network.logits, _trial_batch(spec, examples)[0]))
            )

    def vetted(side_by_side: bool) -> list[str]:
        """The files of the modules that have been imported."""
        _vet(spec, plugins, examples, network, side_by_side)
        files = [inspect.getattr_static(each, "__file__", None) for each in [*sys.modules.values()] * is_kept]
        return [file for file in files if isinstance(file, str) and file.isprintable()]

    with suppress(PluginError, SpecError):  # the model is then refused in the usual words
        saved = weighed() if room_bytes else None
    with Forks(saved is not None and 4 * network.size + fixed_bytes + saved < room_bytes) as forks:
        is_asked = is_kept and spec.exchange.encoding == "auto" and not spec.worker.file
        in_8_bits = is_asked and forks.start(partial(_tried_in_8_bits, spec, examples, network), str)
        # Only forks read back their own files while others write, so this process makes no pass beside them.
        modules = in_fork(partial(vetted, True), list[str]) if forks.side_by_side else vetted(False)
        with suppress(PluginError):  # likewise
            reason = in_8_bits() if in_8_bits else None
    saved = weighed() if saved is None else saved
    with running():
        if is_kept:
            named = inspect.signature(load_plugin(plugins / str(spec.model.file), "build")).parameters
            settings = [each.name for each in [*named.values()][2:] if each.kind != each.VAR_KEYWORD]
    trial = Trial(network.size, saved, fixed_bytes, reason, settings, modules)
    return network.vector(network.size), [each.numel() for each in network.parameters], trial


def _kept_trial(spec: Spec, examples: Examples, trials: Trials | None) -> Trial | None:
    return trials.find(_hash_of_tried(spec, examples)) if trials else None


def _hash_of_tried(spec: Spec, examples: Examples) -> bytes:
    """Of all that a trial sees of the examples."""
    batches = [
        *_drawn_batches(spec, examples),
        *(_trial_batch(spec, examples, k * spec.data.batch) for k in (0, 1)),
    ]
    arrays = [each.numpy() for batch in batches for each in batch]
    if spec.loss.file:
        arrays += [examples.train_y if examples.windows is None else examples.test_y]
    digest = blake3(repr((examples.form, examples.labels is not None and examples.labels.tolist())).encode())
    for array in arrays:
        digest.update(repr((array.shape, array.dtype)).encode() + array.tobytes())
    return digest.digest()


def _weighed(spec: Spec, in_float32: Callable[[], int]) -> int:
    """The bytes of activations outside a GPU. The fork leaves no trace."""
    if spec.compute.device != "cpu":
        return 0
    return in_fork(in_float32, int) // (1 if spec.compute.dtype == "float32" else 2)


def _vet(spec: Spec, plugins: Path, examples: Examples, network: Network, side_by_side: bool = False) -> None:
    torch.set_num_threads(1)
    x, y = _trial_batch(spec, examples)
    expected = tuple(y.shape) if examples.form.regression else (*y.shape, examples.form.classes)
    with (
        seeded(derive(NO_SEED, "trial")),
        refusing_views(network.module, network.criterion),
        Forks(side_by_side) as forks,
    ):
        if examples.form.vocabulary > examples.form.classes:
            in_fork(partial(vet_vocabulary, network, x, examples.form.vocabulary), None)  # leaves no trace
        other = _trial_batch(spec, examples, len(x))
        remembered, outlasting = (
            forks.start(partial(check, network, (x, y), other), str) if is_due else str
            for check, is_due in (
                (what_network_remembers, spec.has_own_gradient),
                (what_outlasts_weights, network.renews_caches),
            )
        )
        vet_forward(network, x, expected)
        vet_loss(network, x, y.clone())
        if kept := remembered():
            raise SpecError(
                "model" if spec.model.file else "loss.file",
                f"does not repeat itself: it keeps state in {kept} from one pass to the next, "
                "but is scored in another process than it trains in. Make that state beforehand.",
            )
        if stale := outlasting():
            raise SpecError(
                "model" if spec.model.file else "loss.file",
                f"keeps something of earlier weights in {stale}. Compute it in each pass, "
                "or anew whenever the weights' `_version` has changed.",
            )
        if spec.has_own_gradient and "untrained_parameters" not in spec.flaws:
            refuse_untrained(network, x, y)
        if spec.loss.file and "loss_by_batches" not in spec.flaws:
            refuse_own_ignoring(network, examples, int((y != IGNORED).sum()))


def _trial_batch(spec: Spec, examples: Examples, first: int = 0) -> tuple[Tensor, Tensor]:
    rows = [(first + row) % len(examples.train_x) for row in range(spec.data.batch)]
    return _seen(examples, examples.train_x[rows], examples.train_y[rows])


def _seen(examples: Examples, x: Array, y: Array) -> tuple[Tensor, Tensor]:
    x, y = examples.seen(x, y)
    return torch.from_numpy(x), torch.from_numpy(y)


def _needs_every_product(spec: Spec, network: Network, examples: Examples) -> bool:
    """A model that fails when it is served so is left to PyTorch, under which it has been vetted."""
    with suppress(PluginError), running(), seeded(derive(spec.seed, "trial")):
        is_loose = "loose_shortcuts" in spec.flaws
        return gains_from_every_product(network.module, _trial_batch(spec, examples)[0], is_loose)
    return False


def _probing(
    spec: Spec, folder: Path, description: Description, forks: Forks
) -> Callable[[], tuple[bytes, bool | None]]:
    """What gives the probe, and whether the loss can be given the whole test set."""

    def probe_and_try() -> tuple[bytes, bool | None]:
        task = Task(folder, draft=description)
        with Forks(forks.side_by_side) as own:
            evaluated = own.start(task.try_evaluation) if spec.has_own_gradient else lambda: None
            probe = _repeated_probe(spec, task)
            evaluated()
        is_asked = spec.loss.file and "loss_by_batches" not in spec.flaws
        return probe, task.can_join_loss() if is_asked else description.joins_loss

    if spec.compute.device != "cpu" and not spec.has_own_gradient:
        return lambda: (b"", description.joins_loss)
    with seeded(description.data_seed):  # probes reseed the caller's generators
        if spec.keeps_model_apart:
            return forks.start(probe_and_try, tuple[bytes, bool | None])
        found = probe_and_try()
    return lambda: found


def _repeated_probe(spec: Spec, task: Task) -> bytes:
    if spec.worker.function == "train":
        # A call says so in its own words if it does not repeat itself. A rate may begin and end at zero.
        tried = ((1, 0), (spec.steps // 2 + 1, spec.workers // 2), (spec.steps, spec.workers - 1))
        if not any(task.gradient(task.initial_model, *each)[0][: task.layout.size].any() for each in tried):
            raise PluginError(
                "The worker's train() leaves its model as it was. It must train the model that it is given, "
                "or end with model.load_state_dict(copy.state_dict())."
            )
    elif spec.worker.local_epochs:
        task.try_shortest_batch()
    probe, deadline = task.probe(), time.monotonic() + REPEATS_S
    if task.probe() != probe or (spec.has_own_gradient and _wavers(task, deadline)):
        raise PluginError(WAVERS)
    return probe


def _wavers(task: Task, deadline: float) -> bool:
    turns = (turn for turn in range(1 + MAX_REPEATS) if time.monotonic() < deadline)
    gradients = (task.gradient(task.initial_model, 1, 0)[0].tobytes() for _ in turns)
    return any(one != other for one, other in pairwise(gradients))
