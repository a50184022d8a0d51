"""The headline's step among hosts on different computers: its rounds, its bytes and its bits."""

import os
from concurrent.futures import Future
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from tests.host.team import Team
from turncoat.bundle.bundle import build_bundle
from turncoat.defenses.operations import Operations
from turncoat.exchange.choice import Exchanges
from turncoat.host.aggregation.step import Rules, Sealed, Work, take_step
from turncoat.lab.adversary import make_lab
from turncoat.protocol.entries import Entry
from turncoat.protocol.manifest import read_manifest
from turncoat.protocol.ports import Version
from turncoat.protocol.record import ChainState
from turncoat.replay.engine import Engine
from turncoat.spec.errors import Wavers
from turncoat.spec.layout import Layout
from turncoat.spec.load import load_spec
from turncoat.worker.arena import Arena

HEADLINE = Path(__file__).parents[2] / "examples" / "headline.toml"


class Moment:
    """The inputs of a real step, and what one process makes of them."""

    def __init__(self, folder, step, *sets):
        self.bundle = folder / "bundle"
        build_bundle(
            load_spec(HEADLINE, ["exchange.path=sums", *sets]), folder, self.bundle, "run", b"secret"
        )
        self.manifest, genesis = read_manifest(self.bundle)
        with Engine(self.manifest, self.bundle, len(os.sched_getaffinity(0)) if step > 9 else 1) as engine:
            for number in range(1, step + 1):
                self.held = sorted(engine.lab.held(number))
                honest, self.state = sorted(engine.lab.roster.honest), engine.state.copy()
                made = engine.run([engine.order(worker) for worker in honest])
                crafted = engine.craft(honest, ())
                made += engine.run([engine.order(worker, crafted=crafted) for worker in self.held])
                pairs = sorted(zip(honest + self.held, made, strict=True))
                self.entries = [Entry(worker, each.digest, b"", each.norm) for worker, each in pairs]
                self.inputs = {worker: engine.input(worker).copy() for worker in honest if number == step}
                engine.advance(engine.combine(self.entries).aggregate)
                engine.admit(honest + self.held)
            self.after = engine.state.tobytes()
        self.chain_state = replace(ChainState.initial(self.manifest, genesis), step=step - 1)
        self.reported = []  # the states that were guessed, and then sealed

    def among(self, size, team=None, checks_bits=True, is_guessed=False):
        """The most rounds and frames before a host has the next state, and all bits sent for a value.

        If the step `is_guessed`, the seal comes only then.
        """
        layout = self.manifest.layout
        team = team or Team(layout, size)
        ranks = [
            worker // layout.group * layout.group * size // layout.slices for worker in range(layout.slices)
        ]

        def work(group):
            arena, counts, seal = Arena(layout), [], Future()
            os.close(arena.read_only_descriptor)
            rules = Rules(self.manifest, self.bundle, make_lab(self.manifest.spec, self.bundle))
            exchanges = Exchanges(rules.spec, layout, rules.defense, rules.lab, arena, 0)
            inputs = {w: arena.take_input(w) for w in self.inputs if ranks[w] == group.rank}
            for worker, data in inputs.items():
                data[:] = self.inputs[worker]

            def on_built(built):
                is_same = built.state.tobytes() == self.after  # under CI, pytest diffs such bytes for minutes
                assert is_same or not checks_bits, "other bits"
                counts.extend((team.mailboxes[group.rank].rounds, team.frames_sent[group.rank]))

            def on_guessed(built):
                on_built(built)
                seal.set_result(
                    Sealed(self.entries, [], lambda *_: None, self.reported.append, lambda _: None, _raise)
                )

            if not is_guessed:
                seal.set_result(Sealed(self.entries, [], lambda *_: None, on_built, lambda _: None, _raise))
            version, copies = (
                Version(self.chain_state, arena.share(self.state)),
                {w: (ranks[w], 0) for w in self.held},
            )
            exchange, twins = exchanges.exchange_for(None, version, group), rules.twins_in(self.entries)
            given = group, exchange, version, inputs, twins, seal, lambda *_: None, copies
            take_step(rules, Work(*given, on_guessed=on_guessed))
            return counts

        rounds, frames = map(max, zip(*team.run(work), strict=True))
        return rounds, frames, 8 * sum(team.bytes_sent) / max(1, size - 1) / layout.size


@pytest.fixture(scope="module")
def moment(tmp_path_factory):
    return Moment(tmp_path_factory.mktemp("rounds"), 4, "model.hidden=[768, 256]")


def test_sixteen_hosts_take_three_rounds_and_their_share_of_13_megabytes(moment):
    """At 2M parameters 46 bits are 10.8 MB, and lent momenta take 2.1."""
    rounds, frames, bits = moment.among(16)
    assert (rounds, frames) == (3, 3 * 15)
    assert bits < 46


def test_two_rounds_of_sixty_four_hosts_go_in_two_levels(moment):
    assert moment.among(64)[:2] == (2 * 2 + 1, 2 * 14 + 63)


@pytest.mark.parametrize("size", [1, 5, 29])
def test_any_number_of_hosts_get_the_bits_of_one_process(moment, size):
    assert moment.among(size)[0] == {1: 0, 5: 3, 29: 5}[size]


def test_each_further_iteration_takes_three_rounds(tmp_path):
    assert Moment(tmp_path, 3, "model.hidden=[16]", "workers=256", "defense.iterations=3").among(4)[0] == 9


@pytest.mark.parametrize(
    ("example", "settings", "rounds"), [("nearest_mean", "", 7), ("centered_clip", ", iterations=1", 5)]
)
def test_a_defense_on_inputs_agrees_on_its_requests_within_their_rounds(tmp_path, example, settings, rounds):
    """A first mean travels with the lab's vector. Only the report waits for the agreement on the result."""
    defense = f"defense={{file='{HEADLINE.with_name(example)}.py'{settings}}}"
    moment = Moment(tmp_path, 3, "model.hidden=[8]", "workers=128", defense)
    assert [moment.among(3, is_guessed=each)[0] for each in (True, False)] == [rounds, rounds + 1]
    assert len(moment.reported) == 3


@pytest.mark.parametrize("size", [3, 26])
def test_no_host_reports_a_guessed_state_if_one_defense_returns_another_result(tmp_path, monkeypatch, size):
    defense = f"defense={{file='{HEADLINE.with_name('nearest_mean.py')}'}}"
    moment, end = Moment(tmp_path, 3, "model.hidden=[8]", "workers=128", defense), Operations.end

    def end_otherwise(operations, turn, aggregate, *others):
        end(operations, turn, aggregate * (1 + (operations._link.rank == 1)), *others)

    monkeypatch.setattr(Operations, "end", end_otherwise)
    with pytest.raises(Wavers, match="two results for step 3"):
        moment.among(size, checks_bits=False, is_guessed=True)
    assert not moment.reported


@pytest.mark.parametrize("size", [3, 26])
def test_hosts_that_presume_wrongly_take_none_of_each_others_frames(size):
    def work(group):
        said = b"sums" if group.rank == 1 else b"join"
        with pytest.raises(LookupError), group.presuming(said, LookupError):
            group.begin_gather(said.decode(), [np.ones(1)])()

    Team(Layout(64, 64), size).run(work)


def _raise(failure):
    raise failure.exception()
