"""Which client a worker holds, and what its id has a bearing on."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.training.bundles import make_spec
from turncoat.spec import SpecError
from turncoat.training.data.examples import held_out
from turncoat.training.data.sources import load_examples
from turncoat.training.deal import deal
from turncoat.training.prepare import check_task


def federation(folder, ids, clients, name="csv", y=None, flaws=(), **keys):
    """One worker for each id. An example's only feature is its client's place in `ids`."""
    y = np.arange(len(clients)) % 2 if y is None else y
    np.savez(folder / "arrays.npz", x=clients, y=y, group=np.array(ids)[clients])
    lines = (f"{client},{ids[client]},{label}\n" for client, label in zip(clients, y, strict=True))
    (folder / "csv").write_text("x,Group,label\n" + "".join(lines))
    path = "csv" if name == "csv" else "arrays.npz"
    data = {"name": name, "path": path, "split": "groups", "normalize": False} | keys
    spec = replace(make_spec(folder, workers=len(ids), data=data), flaws=list(flaws))
    return spec, load_examples(spec.data, folder, folder, flaws)


def held(spec, examples, sharers=()):
    return [np.unique(examples.train_x[rows]).tolist() for rows in deal(spec, examples, sharers, None)]


OWN = [[0], [1], [2], [3]]
TURNS = np.arange(200) % 4


@pytest.mark.parametrize("name", ["csv", "arrays"])
@pytest.mark.parametrize(
    "ids", ["amsterdam berlin cairo doha", "b10 c2 c10 d", "-10 -2 1.25 1.5", "2 9 10 100"]
)
def test_clients_are_in_the_natural_order_of_their_ids(tmp_path, name, ids):
    assert held(*federation(tmp_path, ids.split(), TURNS, name)) == OWN


@pytest.mark.parametrize("name", ["csv", "arrays"])
@pytest.mark.parametrize("ids", ["Graz graz", "Graz Graz.", "101 101.0", "7 007", "St_Anna St-Anna"])
def test_two_ids_that_may_be_one_client_are_refused(tmp_path, name, ids):
    ids = [*ids.split(), "8", "9"]
    with pytest.raises(SpecError, match="may be one client") as refusal:
        federation(tmp_path, ids, TURNS, name)
    assert all(f'"{each}"' in str(refusal.value) for each in ids[:2])
    assert federation(tmp_path, ids, TURNS, name, flaws=["ids_as_written"])[1].groups.max() == 3


@pytest.mark.parametrize("name", ["csv", "arrays"])
def test_ids_that_look_the_same_are_one_client_and_other_numbers_are_two(tmp_path, name):
    same = ["Malm\xf6", "Malmo\u0308", "Malm\xf6 ", "Oslo"]
    assert federation(tmp_path, same, TURNS, name)[1].groups.max() == 1
    assert federation(tmp_path, ["1_23", "12_3", "10.11.2.3", "10.1.1.23"], TURNS, name)[1].groups.max() == 3


def test_an_attack_moves_no_client(tmp_path):
    assert held(*federation(tmp_path, range(4), TURNS), sharers=[0, 2, 3]) == OWN


def test_an_earlier_run_keeps_its_clients(tmp_path):
    assert held(*federation(tmp_path, range(4), TURNS, flaws=["redealt_clients"]), sharers=[0, 2, 3]) != OWN
    assert (
        held(*federation(tmp_path, ["aaaa", "bbb", "cc", "d"], TURNS, flaws=["loose_clients"])) == OWN[::-1]
    )


@pytest.mark.parametrize(
    ("keys", "features"),
    [
        ({}, 1),
        ({"group": ""}, 2),
        ({"categories": ["group"]}, 5),
        ({"categories": ["group"], "split": "groups"}, 5),
        ({"flaws": ["loose_clients"]}, 2),
    ],
)
def test_an_id_is_a_feature_only_if_the_spec_says_so(tmp_path, keys, features):
    assert federation(tmp_path, range(4), TURNS, **{"split": "iid"} | keys)[1].form.shape == (features,)


def test_holding_out_empties_no_client(tmp_path):
    tested, y = np.flatnonzero(held_out(200)), np.arange(200) % 2
    clients = np.where(TURNS == 1, 0, TURNS)
    unlabelled = [tested[0], held_out(200).argmin()]
    clients[[*tested[:3], *unlabelled]], y[unlabelled] = 1, -100
    spec, examples = federation(tmp_path, range(4), clients, y=y)
    assert held(spec, examples) == OWN
    assert examples.test_x.ravel().tolist() == clients[tested[2:]].tolist()


def test_a_client_without_labels_gets_no_worker(tmp_path):
    spec, _ = federation(tmp_path, range(4), TURNS, y=np.where(TURNS == 1, -100, TURNS))
    with pytest.raises(SpecError, match="3 groups"):
        check_task(spec, tmp_path)
