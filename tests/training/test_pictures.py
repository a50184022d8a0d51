"""The channels, the scales and the black of pictures, each against plain NumPy."""

import io
import tarfile

import numpy as np
import pytest

from tests.training.bundles import make_spec, make_task
from tests.training.test_data import load, load_arrays, pictures
from turncoat.spec import SpecError
from turncoat.spec.flaws import as_of
from turncoat.spec.schema import DataSpec
from turncoat.training.data.examples import Labelled, from_arrays
from turncoat.training.data.images import CIFAR_10, CIFAR_100
from turncoat.training.data.sources import load_examples


def both_sets(x, y):
    return {"train_x": x, "train_y": y, "test_x": x, "test_y": y}


@pytest.mark.parametrize(
    ("shape", "keys"), [((16, 16, 13), {}), ((8, 8, 2), {}), ((9, 9, 20), {"channels": "last"})]
)
def test_a_flip_mirrors_the_width_and_never_the_bands(tmp_path, shape, keys):
    x, y = pictures(10, *shape)
    np.savez(tmp_path / "d.npz", **both_sets(x, y))
    data = {"name": "arrays", "path": "d.npz", "augment": ["flip"], "normalize": False, "batch": 20}
    images, labels = make_task(tmp_path, data=data | keys).batch(1, 0)
    first = x.transpose(0, 3, 1, 2)[labels]
    plain, mirrored = ((images == each).all((1, 2, 3)) for each in (first, first[..., ::-1]))
    assert mirrored.any() and (plain | mirrored).all()


@pytest.mark.parametrize("shape", [(9, 9, 20), (24, 32, 13), (8, 8, 8)])
def test_images_whose_shape_does_not_tell_are_not_augmented(tmp_path, shape):
    with pytest.raises(SpecError, match=r"data\.channels"):
        load_arrays(tmp_path, both_sets(*pictures(10, *shape)), augment=["crop"])


@pytest.mark.parametrize("normalize", [True, False])
@pytest.mark.parametrize(("mean", "deviation"), [([0], 1), ([0.5], 0.5), ([0.485, 0.456, 0.406], 0.22)])
def test_a_crops_border_is_black_however_the_pictures_were_centred(tmp_path, normalize, mean, deviation):
    x, y = pictures(10, 3, 8, 8)
    x[0] = 0
    arrays = both_sets((x / 255 - np.reshape(mean, (-1, 1, 1))) / deviation, y)
    examples = load_arrays(tmp_path, arrays, augment=["crop"], normalize=normalize)
    assert np.allclose(examples.handling.black, examples.train_x[0, :, 0, 0])


@pytest.mark.parametrize(("channels", "factor"), [(3, 1), (3, 1.0), (1, 1), (1, 1 / 255)])
def test_pictures_with_dark_bars_are_standardised_by_colour(tmp_path, channels, factor):
    x, y = pictures(20, channels, 24, 32)
    x[:, :, :6] %= 3
    keys = {"kind": "images"} if factor < 1 else {}
    examples = load_arrays(tmp_path, both_sets(x.transpose(0, 2, 3, 1) * factor, y), **keys)
    expected = (x - x.mean((0, 2, 3), keepdims=True)) / x.std((0, 2, 3), keepdims=True)
    np.testing.assert_allclose(examples.scaling.apply(examples.test_x), expected, atol=1e-5)


@pytest.mark.parametrize(("path", "has_flaw"), [("mnist.npz", True), ("idx", False)])
def test_an_earlier_run_on_a_file_of_mnist_may_have_had_a_grey_border(tmp_path, path, has_flaw):
    spec = make_spec(tmp_path, data={"name": "mnist", "path": path, "augment": ["crop"]})
    assert ("zero_as_black" in as_of(0, spec).flaws) == has_flaw


def test_an_earlier_run_keeps_its_channels_and_its_border():
    x, y = pictures(10, 16, 16, 13)
    flaws, keys = ["guessed_channels", "zero_as_black", "guessed_kinds"], Labelled(augment=("crop",))
    examples = from_arrays(both_sets(x - 128.0, y), "data", keys, flaws, normalize=False)
    assert (examples.form.shape, examples.handling.black) == ((16, 16, 13), (0,))


@pytest.mark.parametrize(
    ("parameters", "flaws", "is_given", "is_applied"),
    [("augment", (), True, False), ("**keys", (), False, True), ("**keys", ["twice_augmented"], True, True)],
)
def test_either_load_augments_or_turncoat_does(tmp_path, parameters, flaws, is_given, is_applied):
    body = "n = 10 + 10 * ('flip' in str(locals())); return {'x': [[[[0, 1]] * 2]] * 2 * n, 'y': [0, 1] * n}"
    (tmp_path / "own.py").write_text(f"def load({parameters}): {body}")
    examples = load_examples(
        DataSpec(file="own.py", settings={"augment": ["flip"]}), tmp_path, tmp_path, flaws
    )
    assert (len(examples.test_x) == 4, bool(examples.handling.augment)) == (is_given, is_applied)


def test_a_regression_is_augmented_only_if_the_spec_says_that_its_targets_stay(tmp_path):
    arrays, keys = both_sets(*pictures(10, 8, 8)), {"task": "regression", "augment": ["flip"]}
    with pytest.raises(SpecError, match="augment_keeps_targets = true"):
        load_arrays(tmp_path, arrays, **keys)
    assert load_arrays(tmp_path, arrays, **keys, augment_keeps_targets=True).handling.augment == ("flip",)


def test_cifars_archive_is_found_below_the_folder(tmp_path):
    x, y = pictures(10, 3, 32, 32)
    (tmp_path / "sets").mkdir()
    for kind in (CIFAR_10, CIFAR_100):
        records = np.column_stack([*[y] * len(kind.labels), x.reshape(10, -1)]).tobytes()
        with tarfile.open(tmp_path / f"sets/{kind.title}-binary.tar.gz", "w:gz") as archive:
            for name in kind.batches:
                member = tarfile.TarInfo(f"batches/{name}.bin")
                member.size = len(records)
                archive.addfile(member, io.BytesIO(records))
    assert all(np.array_equal(load(tmp_path, name).test_x, x) for name in ("cifar-10", "cifar-100"))


@pytest.mark.parametrize(
    ("dark", "were_pictures"), [([0, 1, 2, 21, 22, 23], True), ([22, 23], False), (range(6), False)]
)
def test_grey_floats_are_what_the_spec_says_or_what_a_stored_run_took_them_for(tmp_path, dark, were_pictures):
    x, y = pictures(20, 24, 32)
    x[:, dark] %= 3
    arrays = both_sets(16.0 * x, y)
    with pytest.raises(SpecError, match=r'(?s)data\.kind.*kind = "images"'):
        load_arrays(tmp_path, arrays)
    for examples, axes in (
        (load_arrays(tmp_path, arrays, kind="images"), None),
        (load_arrays(tmp_path, arrays, kind="series", channels="first"), (0, 2)),
        (from_arrays(arrays, "data", flaws=["guessed_kinds"]), None if were_pictures else (0, 2)),
    ):
        expected = (x - x.mean(axes, keepdims=True)) / x.std(axes, keepdims=True)
        np.testing.assert_allclose(examples.test_x, expected, atol=1e-5)


@pytest.mark.parametrize("shape", [(1, 12, 12), (12, 12, 1)])
@pytest.mark.parametrize("axis", [1, 2])
def test_a_square_of_floats_is_no_image_unasked_if_one_scale_would_drown_a_line(tmp_path, shape, axis):
    x, y = np.random.default_rng(0).normal(size=(200, 12, 12)), np.arange(200) % 2
    load_arrays(tmp_path, both_sets(x.reshape(-1, *shape), y))
    x.swapaxes(1, axis)[:, 3] *= 1000
    arrays = both_sets(x.reshape(-1, *shape), y)
    with pytest.raises(SpecError, match=r'(?s)data\.kind.*kind = "series"'):
        load_arrays(tmp_path, arrays)
    np.testing.assert_allclose(load_arrays(tmp_path, arrays, kind="series").test_x.std(0), 1, atol=1e-4)
    earlier = from_arrays(arrays, "data", flaws=["any_squares"]).test_x
    np.testing.assert_allclose(earlier.reshape(x.shape), (x - x.mean()) / x.std(), atol=1e-4)


def test_but_bytes_that_were_saved_as_floats_are_one_whatever_their_border(tmp_path):
    x, y = pictures(20, 24, 24)
    x[:, :4] %= 3
    examples = load_arrays(tmp_path, both_sets(x[:, None] / 255 - 0.5, y))
    np.testing.assert_allclose(examples.test_x[:, 0], (x - x.mean()) / x.std(), atol=1e-4)
