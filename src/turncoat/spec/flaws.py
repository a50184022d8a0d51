"""Mistakes of earlier releases whose mending changes a result's bits.

What was stored or submitted before a flaw was mended keeps it: its name is in `spec.flaws`, and the code
that it concerns asks for that. A manifest and a job note only their edition, which is how many of
`FLAWS` their release had mended. So the list only grows, and only at its end.
"""

from collections.abc import Callable
from functools import partial
from typing import Literal, NamedTuple

from msgspec.structs import replace

from turncoat.spec.layout import SHARED_SLICES, WEIGHTED_MEANS
from turncoat.spec.schema import TASK_TABLES, AttackSpec, Spec

Part = Literal["model", "data", "loss", "optimizer", "defense", "attack"]

BY_COORDINATE = ("mean", "median", "trimmed_mean", "mean_around_median")
LOOSE_STATE = "what `state` holds comes back as plain lists, dicts and numbers"


class Flaw(NamedTuple):
    name: str
    part: Part  # a branch that keeps this part of its origin keeps the flaw
    touches: Callable[[Spec], bool]  # true at least of every spec whose bits it changes, as a manifest has it
    effect: (
        str  # for the notes of a run that has it. Empty if the bundle shows it, or if only last bits change
    )


def _has_rounded_portion(spec: Spec) -> bool:
    """Both ways choose the same examples of a batch if the portion is whole, and exact in binary.

    A plug-in may extend the backdoor.
    """
    return any(table.file for table in spec.attack) or any(
        table.settings.get("via", "input") != "input" or portion * spec.data.batch % 1 or portion * 2**16 % 1
        for table in spec.attack
        if table.name == "backdoor" and isinstance(portion := table.settings.get("portion", 0.5), int | float)
    )


def _has_backdoor_on_tokens(spec: Spec) -> bool:
    may_be_tokens = spec.data.file or spec.data.name in ("text", "arrays")
    may_take_tokens = spec.model.file or spec.model.name == "transformer"
    return bool(may_be_tokens and may_take_tokens) and any(
        t.file or t.name == "backdoor" for t in spec.attack
    )


def _has_own_data(spec: Spec) -> bool:
    return bool(spec.data.file) or "path" in spec.data.settings


def _may_have_tags(spec: Spec) -> bool:
    may_take_tokens = spec.model.file or spec.model.name == "transformer"
    return bool((spec.data.file or spec.data.name == "arrays") and may_take_tokens)


def _has_keys_of_no_schedule(spec: Spec) -> bool:
    settings = spec.optimizer.settings
    has_keys = bool(settings.keys() & {"gamma", "floor", "decay_steps"})
    return bool(spec.optimizer.file) and has_keys and settings.get("schedule") != "step"


def _sees_coalition(table: AttackSpec) -> bool:
    """A plug-in may do so by default."""
    return str(table.settings.get("sees", "coalition" if table.file else "all")).lower() == "coalition"


def _adds_neighbours_means(spec: Spec) -> bool:
    return spec.defense.name in WEIGHTED_MEANS and "nnm" in str(spec.defense.settings.get("before")).lower()


def adds_integers(spec: Spec) -> bool:
    """Whether `exchange.precision` has any bearing."""
    defense = spec.defense
    is_sum = defense.name in ("mean", "centered_clip", "norm_clip") and not defense.settings.get("before")
    return is_sum and not defense.file and spec.exchange.encoding != "float32"


def _sums_with(precision: str, spec: Spec) -> bool:
    return adds_integers(spec) and spec.exchange.precision == precision


def _is_tuned(spec: Spec) -> bool:
    """A plug-in may extend an attack that is."""
    return any(table.file or "tuned" in str(table.settings).lower() for table in spec.attack)


def _is_tuned_against_filter(spec: Spec) -> bool:
    defense = spec.defense
    has_plugin = defense.file or "file" in str(defense.settings.get("before"))
    return _is_tuned(spec) and bool(has_plugin or defense.name in ("caf", "signguard"))


def _ranks_float_pairs(spec: Spec) -> bool:
    """First stages make float32 inputs, and so does an attack's search."""
    defense, stages = spec.defense, str(spec.defense.settings.get("before") or "").lower()
    by_pairs = defense.file or defense.name in ("krum", "multi_krum", "bulyan", "caf", "dnc")
    has_floats = spec.exchange.encoding == "float32" or defense.name == "dnc" or stages or _is_tuned(spec)
    return bool(has_floats and (by_pairs or "nnm" in stages or "file" in stages))


def _ranks_neighbours(spec: Spec) -> bool:
    defense = spec.defense
    by_rule = defense.name in ("krum", "multi_krum", "bulyan") and not defense.file
    return by_rule or "nnm" in str(defense.settings.get("before")).lower()


def _has_plugin(spec: Spec) -> bool:
    files = [getattr(spec, name).file for name in (*TASK_TABLES, "defense")]
    has_stage = "file" in str(spec.defense.settings.get("before"))
    return has_stage or any(files) or any(table.file for table in spec.attack)


def _has_own_defense(spec: Spec) -> bool:
    return bool(spec.defense.file) or "file" in str(spec.defense.settings.get("before"))


def _weighs_by_slices(spec: Spec) -> bool:
    defense = spec.defense
    by_coordinate = defense.name in BY_COORDINATE and not (defense.file or defense.settings.get("before"))
    return bool(spec.attack) and defense.scope != "whole" and not by_coordinate


def _aims_at_no_slices(spec: Spec) -> bool:
    defense = spec.defense
    by_coordinate = defense.file or defense.name in BY_COORDINATE
    return bool(by_coordinate) and any(table.file or table.name == "center" for table in spec.attack)


def _takes_short_cuts(spec: Spec) -> bool:
    """An attack's tries go through the defense as slices."""
    defense = spec.defense
    may_be_sliced = defense.scope != "whole" or _is_tuned(spec)
    return may_be_sliced and defense.name in ("krum", "multi_krum", "geometric_median") and not defense.file


def _may_lack_z(spec: Spec, table: AttackSpec) -> bool:
    """A plug-in may extend an attack that has one. `same_as` counts as few attackers."""
    z = table.settings.get("z", "auto" if table.file or table.name in ("alie", "rop") else None)
    count = len(table.ids or ()) or table.count or int((table.share or 0) * spec.workers + 0.5)
    is_few = count <= 2 - spec.workers % 2 or spec.workers - count <= 2
    return str(z).lower() == "auto" and (spec.is_partial or is_few)


def _may_rest(spec: Spec, table: AttackSpec) -> bool:
    """Whether some of its members may send its vector while others do not."""
    overlaps = any(each.ids or "same_as" in each.settings for each in spec.attack) and len(spec.attack) > 1
    return bool(
        table.file or overlaps or table.name == "sleeper" or "strikers" in table.settings or table.chance < 1
    )


def _has_several_searches(spec: Spec) -> bool:
    built_in = [table for table in spec.attack if not table.file]
    names = {t.name for t in built_in if t.name == "fang_krum" or "tuned" in str(t.settings).lower()}
    return len(names) + spec.has_own_attack > 1


def _may_be_centred(spec: Spec) -> bool:
    """MNIST's reader takes a file of arrays too."""
    is_file = str(spec.data.settings.get("path")).lower().endswith((".npz", ".safetensors"))
    return bool(spec.data.file) or spec.data.name == "arrays" or is_file


def _may_have_statistics(spec: Spec) -> bool:
    model = spec.model
    return bool(model.file) or (model.name == "resnet" and model.settings.get("norm") != "group")


def _may_plant(spec: Spec) -> bool:
    return any(table.file or table.name in ("backdoor", "dba", "neurotoxin") for table in spec.attack)


def names_no_images(spec: Spec) -> bool:
    return str(spec.data.settings.get("kind")).lower() in ("series", "vectors")


def _has_only_local_rate(spec: Spec) -> bool:
    table = spec.optimizer
    return bool(spec.worker.local_rate) and table.name == "sgd" and not (table.file or table.rate)


FLAWS = (
    Flaw(
        "rounded_portion",
        "attack",
        _has_rounded_portion,
        "a backdoor's portion is rounded up in each batch or shard",
    ),
    Flaw(
        "rate_by_file_name",
        "optimizer",
        lambda spec: bool(spec.model.file) and spec.model.name == "transformer" and not spec.optimizer.rate,
        "a model plug-in named transformer has the default rate of the built-in one",
    ),
    Flaw(
        "stale_drafts",
        "attack",
        lambda spec: bool(spec.origin) and any(_sees_coalition(table) for table in spec.attack),
        "in a branch, a coalition's drafts hold the momentum that was taken over",
    ),
    Flaw(
        "targets_as_successes",
        "attack",
        _has_backdoor_on_tokens,
        "the backdoor rate also counts tokens whose true label is the target",
    ),
    Flaw("misread_data", "data", _has_own_data, ""),
    Flaw(
        "loose_shortcuts",
        "model",
        lambda spec: spec.has_own_gradient,
        "a model's own backward functions and hooks may be skipped for large weights",
    ),
    Flaw(
        "lost_optimizer_settings",
        "optimizer",
        _has_keys_of_no_schedule,
        "an optimizer plug-in is not given its gamma, floor or decay_steps",
    ),
    Flaw(  # all that this changes is in the run's bundle and its `origin`, so no code asks for it
        "loose_branch",
        "attack",
        lambda spec: bool(spec.origin),
        "a branch may lack its origin's schedule, shards, constants or the defense's memory",
    ),
    Flaw(
        "biased_grid",
        "defense",
        partial(_sums_with, "grid"),
        "the grid rounds values far below their slice's largest to 0",
    ),
    Flaw(
        "rough_far_pairs",
        "defense",
        _ranks_float_pairs,
        "beside a far larger input, the defense ranks the others by rounding noise",
    ),
    Flaw(
        "unrounded_tries",
        "attack",
        _is_tuned,
        "a tuned attack ignores its own rounding, and may be rejected for it",
    ),
    Flaw(
        "undelayed_second_step",
        "attack",
        lambda spec: any(table.name == "delayed" and table.from_step <= 2 for table in spec.attack),
        "in step 2, delayed sends the current mean",
    ),
    Flaw(
        "center_by_slices",
        "attack",
        _aims_at_no_slices,
        "center works slice by slice against a rule for each coordinate",
    ),
    Flaw(
        "weighted_padding",
        "attack",
        _weighs_by_slices,
        "the attackers' weight also counts slices that hold no parameter",
    ),
    Flaw(
        "sampled_peaks",
        "attack",
        _is_tuned_against_filter,
        "a tuned attack searches on a sample, and may miss the defense's narrow peaks",
    ),
    Flaw(
        "sampled_fang_krum",
        "attack",
        lambda spec: any(table.file or table.name == "fang_krum" for table in spec.attack),
        "fang_krum chooses its length on a sample, and Krum may reject it for that",
    ),
    Flaw(
        "unseen_node_hooks",
        "model",
        lambda spec: spec.has_own_gradient,
        "a hook on one of autograd's nodes that acts only later may be skipped for large weights",
    ),
    Flaw(
        "biased_short",
        "defense",
        partial(_sums_with, "short"),
        "short precision rounds values far below their slice's largest to 0",
    ),
    Flaw(
        "unseeded_defense",
        "defense",
        _has_own_defense,
        "what a defense plug-in draws from the global generators is the same under every seed",
    ),
    Flaw(
        "unseeded_optimizer",
        "optimizer",
        lambda spec: bool(spec.optimizer.file),
        "what an optimizer plug-in draws from the global generators is the same under every seed",
    ),
    Flaw(
        "drowned_offsets",
        "defense",
        lambda spec: spec.defense.name == "dnc" and not spec.defense.file,
        "beside an input 10^12 times the others, DnC ranks those by rounding noise",
    ),
    Flaw(
        "coarse_moments",
        "defense",
        partial(_sums_with, "grid"),
        "the deviation that attacks see is noisy where the inputs agree closely",
    ),
    Flaw(
        "unseen_attackers",
        "attack",
        lambda spec: _is_tuned(spec) or any(table.name == "fang_krum" for table in spec.attack),
        "an attack that tries the defense leaves out the inputs that it does not see, and may be rejected",
    ),
    Flaw(
        "drowned_neighbours",
        "defense",
        _ranks_neighbours,
        "beside inputs 10^12 times the others, Krum, Bulyan and nnm may rank by rounding noise",
    ),
    Flaw(
        "shared_patches",
        "model",
        _has_plugin,
        "a plug-in's patch to a library reaches all code in the processes that load it",
    ),
    Flaw("uncalled_poison", "attack", lambda spec: any(table.file for table in spec.attack), ""),
    Flaw("term_sums", "defense", lambda spec: True, ""),  # arithmetic version 1
    Flaw(
        "last_pick_by_id",
        "defense",
        lambda spec: spec.defense.name == "bulyan" and not spec.defense.file,
        "with f = 1, Bulyan's last pick is the lowest id left",
    ),
    Flaw(
        "built_in_trigger",
        "attack",
        lambda spec: spec.has_own_attack,
        "a plug-in's backdoor is scored with the built-in trigger, whatever it plants",
    ),
    Flaw(
        "luckiest_draw",
        "attack",
        lambda spec: (
            _is_tuned(spec) and (spec.defense.name == "dnc" or "bucketing" in str(spec.defense).lower())
        ),
        "against DnC or bucketing, a tuned attack follows the luckiest draw among its tries",
    ),
    Flaw(
        "loss_by_batches",
        "loss",
        lambda spec: bool(spec.loss.file),
        "the test loss is a mean over batches, and the accuracy counts labels that the loss ignores",
    ),
    Flaw("untrained_parameters", "model", lambda spec: spec.has_own_gradient, ""),
    Flaw("no_ignored_label", "data", _has_own_data, ""),
    Flaw("pooled_channels", "data", _has_own_data, ""),
    Flaw("unpinned_numpy", "model", _has_plugin, ""),
    Flaw("fewer_data_keys", "data", lambda spec: bool(spec.data.file), ""),
    Flaw("slices_at_hand", "defense", _takes_short_cuts, ""),
    Flaw(
        "shared_factors",
        "model",
        lambda spec: spec.has_own_gradient,
        "a backward function that works in place may change the gradients of large weights",
    ),
    Flaw("raw_token_files", "data", lambda spec: spec.data.name == "tokens", ""),
    Flaw("loose_clients", "data", lambda spec: spec.data.split == "groups" or spec.data.name == "csv", ""),
    Flaw(
        "redealt_clients",
        "data",
        lambda spec: spec.data.split == "groups" and spec.data.among != "all" and bool(spec.attack),
        "under an attack, clients are dealt at random although there is one for each worker",
    ),
    Flaw("loose_labels", "data", _has_own_data, ""),
    Flaw(
        "tags_as_tokens",
        "model",  # whose shape it decides
        _may_have_tags,
        "if each token has a tag, the model has a class for each token of the vocabulary",
    ),
    Flaw(
        "poisoned_padding",
        "attack",
        lambda spec: (
            "ignore_label" in spec.data.settings
            and any(t.file or t.name in ("label_flip", "backdoor") for t in spec.attack)
        ),
        "an attack may train on the label that ignore_label names",
    ),
    Flaw("guessed_channels", "model", _has_own_data, ""),
    Flaw(
        "zero_as_black",
        "data",
        lambda spec: "crop" in str(spec.data.settings.get("augment")) and _may_be_centred(spec),
        "crop pads with a stored 0, which is grey in images that were saved centred",
    ),
    Flaw(
        "twice_augmented", "data", lambda spec: bool(spec.data.file) and "augment" in spec.data.settings, ""
    ),
    Flaw(
        "median_statistics",
        "model",
        _may_have_statistics,
        "any running statistics move by the median, which loses rare features and layers that few pass",
    ),
    Flaw(
        "loose_statistics",
        "attack",
        lambda spec: any(t.file or (t.name == "rush" and _may_have_statistics(spec)) for t in spec.attack),
        "an attack may take running statistics or padding for parameters, or report stale ones",
    ),
    Flaw("loose_defense_state", "defense", _has_own_defense, LOOSE_STATE),
    Flaw("loose_attack_state", "attack", lambda spec: bool(spec.attack), LOOSE_STATE),
    Flaw("sorted_defense", "defense", _has_own_defense, ""),
    Flaw("sorted_optimizer", "optimizer", lambda spec: bool(spec.optimizer.file), ""),
    Flaw("sorted_tables", "attack", lambda spec: _has_plugin(spec) or any(t.file for t in spec.metric), ""),
    Flaw(
        "empty_slots",
        "attack",
        lambda spec: bool(spec.worker.slots) and any(_sees_coalition(table) for table in spec.attack),
        "a coalition sees what its workers would send from empty slots",
    ),
    Flaw(
        "vanishing_z",
        "attack",
        lambda spec: any(_may_lack_z(spec, table) for table in spec.attack),
        "with one or two attackers in a step, an automatic z may be 0 or negative",
    ),
    Flaw("fixed_breakdown", "attack", lambda spec: bool(spec.attack), ""),
    Flaw(
        "scored_apart",
        "loss",
        lambda spec: (
            spec.compute.device != "cpu"
            and bool(spec.model.file and (spec.loss.file or any(table.file for table in spec.metric)))
        ),
        "on a device, the test loss and the metrics lack what the model's pass leaves for them",
    ),
    Flaw("stray_tensors", "model", lambda spec: spec.has_own_gradient, ""),
    Flaw("constant_targets", "data", lambda spec: any(table.name == "r2" for table in spec.metric), ""),
    Flaw(
        "single_aim",
        "attack",
        _has_several_searches,
        "an attack that tries the defense does not know what a later table with another search sends",
    ),
    Flaw("disk_order", "data", lambda spec: bool(spec.data.file), ""),
    Flaw("asked_tf32", "model", lambda spec: spec.compute.device != "cpu", ""),
    Flaw(
        "alike_stages",
        "defense",
        lambda spec: bool(spec.defense.file) + str(spec.defense.settings.get("before")).count("'file'") > 1,
        "plug-ins of one defense that draw at random get the same numbers",
    ),
    Flaw("empty_trigger", "attack", lambda spec: any(table.file for table in spec.attack), ""),
    Flaw("shared_by_metrics", "attack", lambda spec: any(table.file for table in spec.metric), ""),
    Flaw(
        "z_of_strikers",
        "attack",
        lambda spec: (
            spec.is_partial and any(_may_lack_z(spec, t) and _may_rest(spec, t) for t in spec.attack)
        ),
        "an automatic z counts only those of the drawn attackers who strike",
    ),
    Flaw(
        "unseeded_top_levels",
        "model",
        lambda spec: bool(spec.loss.file or spec.worker.file),
        "anything that a loss or a worker's step draws at the top of its file is the same for every seed",
    ),
    Flaw(
        "stale_caches",
        "model",
        lambda spec: spec.has_own_gradient,
        "a cache that the model renews by its weights' `_version` stays that of the first weights",
    ),
    Flaw(
        "doubted_statistics",
        "attack",
        lambda spec: bool(spec.attack) and _may_have_statistics(spec),
        "attackers have a say in any running statistics, and odd honest reports may be left out",
    ),
    Flaw(
        "one_class_top_up",
        "data",
        lambda spec: spec.data.split == "dirichlet",
        "shards that are topped up nearly all get one class",
    ),
    Flaw(
        "rate_of_its_own",
        "optimizer",
        _has_only_local_rate,
        "the default optimizer.rate does not follow worker.local_rate",
    ),
    Flaw("shuffled_for_metrics", "attack", lambda spec: any(table.file for table in spec.metric), ""),
    Flaw("guessed_kinds", "data", _has_own_data, ""),
    Flaw(
        "sampled_diameter",
        "attack",
        lambda spec: any(table.file or table.name == "min_max" for table in spec.attack),
        "min_max seeks its diameter among 16 inputs, and may shift too little or not at all",
    ),
    Flaw(
        "forgetful_tries",
        "attack",
        lambda spec: _is_tuned(spec) and (_has_own_defense(spec) or spec.defense.name == "foolsgold"),
        "a tuned attack takes the defense's state for empty",
    ),
    Flaw(
        "lone_drafts",
        "attack",
        lambda spec: any(map(_sees_coalition, spec.attack)),
        "a coalition of one with nothing to shift by sends its bare gradient, which counts as a strike",
    ),
    Flaw("assumed_strikes", "attack", lambda spec: bool(spec.attack), ""),  # this changes only the measures
    Flaw("rows_named_inputs", "defense", _has_own_defense, ""),
    Flaw("slice_for_each", "model", lambda spec: spec.workers > SHARED_SLICES, ""),  # arithmetic version 2
    # So that the figures of a stored run that goes on are not those of its later steps alone.
    Flaw(
        "unreported_suspects",
        "attack",
        lambda spec: spec.defense.name not in BY_COORDINATE or bool(spec.defense.file),
        "",
    ),
    Flaw("made_means", "defense", _adds_neighbours_means, ""),  # arithmetic version 2
    Flaw(
        "stale_shares",
        "defense",
        lambda spec: spec.defense.name == "fldetector" and not spec.defense.file,
        "once any worker is absent or expelled, FLDetector may drop the others for that alone",
    ),
    Flaw(
        "cancelled_cosines",
        "defense",
        lambda spec: spec.defense.name == "flame" and not spec.defense.file,
        "FLAME may take an input that is far longer than the model into its cluster",
    ),
    Flaw(
        "copied_module",
        "model",
        lambda spec: bool(spec.worker.file) and spec.worker.function == "train",
        "an own train() leaves out the layers that a hook or a closure leads to",
    ),
    Flaw(
        "same_rows",
        "attack",
        lambda spec: _may_plant(spec) and (spec.worker.local_steps > 1 or bool(spec.worker.local_epochs)),
        "a backdoor poisons the same rows of each local batch, so a small portion is in all or none",
    ),
    Flaw("ids_as_written", "data", _has_own_data, ""),
    Flaw("loose_lifespan", "attack", _may_plant, ""),  # these two change only the measures
    Flaw("all_strikes_met", "attack", lambda spec: bool(spec.attack), ""),
    Flaw(
        "square_triggers",
        "attack",
        lambda spec: _may_plant(spec) and names_no_images(spec),
        "a backdoor's trigger takes any examples of several axes for images",
    ),
    Flaw("unreported_drops", "defense", _has_own_defense, ""),  # this changes only the measures
    Flaw("promised_bounds", "attack", lambda spec: bool(spec.attack), ""),  # and this only a note
    Flaw(  # the stored spec shows its `every`
        "padded_delays",
        "attack",
        lambda spec: spec.workers > SHARED_SLICES and any(table.name == "delayed" for table in spec.attack),
        "",
    ),
    Flaw(
        "batches_by_labels",
        "loss",
        lambda spec: bool(spec.loss.file),
        "",  # the run's note on its test loss says so
    ),
    Flaw("any_squares", "data", _has_own_data, ""),
    Flaw(
        "uninformed_subclasses",
        "attack",
        lambda spec: "ignore_label" in spec.data.settings and any(table.file for table in spec.attack),
        "a plug-in that extends label_flip may flip labels into the ignored one",
    ),
)
EDITION = len(FLAWS)
EDITION_0_6, EDITION_0_7, EDITION_0_8 = 36, 69, 82
AFTER_0_6 = frozenset(flaw.name for flaw in FLAWS[EDITION_0_6:])


def as_of(edition: int, spec: Spec) -> Spec:
    """The spec with the flaws that it had under a release of that edition."""
    later = [flaw.name for flaw in FLAWS[edition:] if flaw.touches(spec)]
    return replace(spec, flaws=list(dict.fromkeys(spec.flaws + later)))


def flaws_of(spec: Spec, edition: int = EDITION) -> list[Flaw]:
    """Those that a release of that edition knew."""
    return [flaw for flaw in FLAWS[:edition] if flaw.name in spec.flaws]


def is_sorted(spec: Spec, table: str) -> bool:
    """Whether its manifest has that table with sorted keys. A branch keeps this part by part."""
    return not {"sorted_tables", f"sorted_{table}"}.isdisjoint(spec.flaws)
