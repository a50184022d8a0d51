"""The linear kernels against NumPy in double precision, on every instruction set."""

import numpy as np
import pytest

from turncoat.kernels import isa, linear
from turncoat.kernels.buffers import NO_SPAN, span

SHAPES = [(1, 1, 1), (8, 784, 64), (3, 17, 5), (9, 33, 31), (64, 15, 10), (5, 128, 1), (12, 100, 47)]
SHAPES += [(6, 1024 + 27, 107)]  # more than a stretch of columns, and than a block of lines


def same_everywhere(shape, fill):
    results = []
    for name in isa.available():
        guarded = np.full(np.prod(shape) + 32, 7, np.float32)
        with isa.forced(name):
            fill(span(guarded[16:-16]))
        assert (guarded[:16] == 7).all() and (guarded[-16:] == 7).all()
        results.append(guarded[16:-16].reshape(shape))
    assert len({result.tobytes() for result in results}) == 1
    return results[0]


def normals(*shapes):
    random = np.random.default_rng(0)
    return [random.normal(size=shape).astype(np.float32) for shape in shapes]


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("full", [False, True])
def test_forward(shape, full):
    rows, inputs, outputs = shape
    x, weight, bias = normals((rows, inputs), (outputs, inputs), outputs)
    arguments = span(x), span(weight), span(bias) if full else NO_SPAN
    y = same_everywhere((rows, outputs), lambda out: linear.forward(*arguments, out, shape, relu=full))
    product = x.astype(float) @ weight.T
    np.testing.assert_allclose(y, np.maximum(product + bias, 0) if full else product, atol=1e-4)


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("masked", [False, True])
def test_backward(shape, masked):
    rows, inputs, outputs = shape
    dy, weight, below = normals((rows, outputs), (outputs, inputs), (rows, inputs))
    dy[:, 1::3] = 0
    below = np.maximum(below, 0)
    mask = span(below) if masked else NO_SPAN
    dx = same_everywhere(
        (rows, inputs), lambda out: linear.backward(span(dy), span(weight), out, shape, mask)
    )
    np.testing.assert_allclose(dx, dy.astype(float) @ weight * (below > 0 if masked else 1), atol=1e-4)


def cross_entropy(logits, labels):
    """The loss and its gradient, through a stack whose one layer changes nothing."""
    classes = logits.shape[1]
    layer = linear.Layer(classes, 0, None, *np.empty((3, *logits.shape), np.float32))
    model = np.eye(classes, dtype=np.float32).ravel()
    return linear.Layers([layer], logits, labels).differentiate(model), layer.dy


@pytest.mark.parametrize("spread", [0, 1, 30, 1e30])
def test_cross_entropy(spread):
    logits = normals((6, 11))[0] * np.float32(spread)
    labels = np.arange(6)
    loss, gradient = cross_entropy(logits, labels)
    shifted = logits.astype(float) - logits.max(1, keepdims=True)
    logarithms = shifted - np.log(np.exp(shifted).sum(1, keepdims=True))
    assert loss == pytest.approx(-logarithms[labels, labels].mean(), rel=1e-6)
    np.testing.assert_allclose(gradient, (np.exp(logarithms) - np.eye(11)[labels]) / 6, atol=1e-7)


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_an_overflow_reaches_the_loss_and_the_gradient(value):
    logits = np.array([[0, value, 1]], np.float32)
    loss, gradient = cross_entropy(logits, np.array([0]))
    assert np.isnan(loss) and np.isnan(gradient).all()


@pytest.mark.parametrize("label", [-1, 3])
def test_a_label_outside_the_classes_is_refused(label):
    logits = np.zeros((1, 3), np.float32)
    with pytest.raises(ValueError, match="from 0 to 2"):
        cross_entropy(logits, np.array([label]))
