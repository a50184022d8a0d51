"""What `defend(inputs)` is given: a step's inputs, which stay where they lie.

Each method checks its arguments and sends a `Request` to whoever holds the inputs (operations.py). This
file runs wherever the defense does, which for a plug-in is its own process.
"""

from collections.abc import Callable
from typing import Any, NamedTuple, NoReturn

import numpy as np
from numpy.typing import NDArray

from turncoat.defenses.pieces import Array, Doubles, over, total
from turncoat.spec.errors import suggestion
from turncoat.spec.layout import Floats

ByCoordinate = Callable[[Floats], Any]

NONE, NOBODY = np.zeros(0), np.zeros(0, np.int64)
MAX_SAMPLED_VALUES = 1 << 27


class Request(NamedTuple):
    name: str
    rows: NDArray[np.int64]  # the positions of the inputs that it is about
    figures: Doubles = NONE  # weights, columns or a count
    by_layer: bool = False
    vector: Floats | None = None  # perhaps padded. It is read before the answer, and never kept


Ask = Callable[[Request, ByCoordinate | None], Any]


class Inputs:
    """m inputs of d values. Vectors are flat float32 arrays, and figures have one entry for each input."""

    def __init__(self, ask: Ask, rows: NDArray[np.int64], size: int) -> None:
        self._ask, self._rows, self._size = ask, rows, size

    def __len__(self) -> int:
        return len(self._rows)

    def select(self, mask: Any) -> "Inputs":
        """Those inputs alone that a mask of m booleans marks, in their order."""
        if (marks := np.asarray(mask)).dtype != np.bool_ or marks.shape != self._rows.shape:
            raise ValueError(f"a mask has {len(self)} booleans, not {_described(marks)}")
        return Inputs(self._ask, self._rows[marks], self._size)

    def sum(self, weights: Any) -> Floats:
        """The inputs times their weights, added up."""
        factors = self._weights(weights)
        counted = factors != 0
        if not counted.any():
            return np.zeros(self._size, np.float32)
        return np.asarray(self._ask(Request("sum", self._rows[counted], factors[counted]), None))

    def mean(self, weights: Any = None) -> Floats:
        """`sum`, divided by the sum of the weights. It is zero if that is."""
        factors = np.ones(len(self)) if weights is None else self._weights(weights)
        return self.sum(over(factors, total(factors)) if len(self) else factors)

    def median(self) -> Floats:
        """Of each coordinate. An even count gives the midpoint."""
        return self.trimmed_mean(max(0, len(self) - 1) // 2)

    def trimmed_mean(self, f: int) -> Floats:
        """Each coordinate's mean without its f lowest and f highest values."""
        if not len(self):
            return np.zeros(self._size, np.float32)
        if not isinstance(f, int | np.integer) or not 0 <= 2 * f < len(self):
            raise ValueError(f"{len(self)} inputs can be trimmed by 0 to {(len(self) - 1) // 2}, not {f!r}")
        return self._asked("trimmed_mean", np.array([f], np.float64))

    def by_coordinate(self, function: ByCoordinate) -> Floats:
        """`function` gets the (m, k) values of one range of coordinates after another, and returns k."""
        if not len(self):
            return np.zeros(self._size, np.float32)
        return np.asarray(self._ask(Request("by_coordinate", self._rows), function))

    def distances(self, point: Any = None, by_layer: bool = False) -> Doubles:
        """Each input's squared distance from a point or from zero: (m,), or (m, layers)."""
        vector = None if point is None else as_vector(point, self._size)
        return self._asked("distances", NONE, bool(by_layer), vector)

    def products(self, vector: Any, by_layer: bool = False) -> Doubles:
        """Each input's inner product with a vector: (m,), or (m, layers)."""
        return self._asked("products", NONE, bool(by_layer), as_vector(vector, self._size))

    def pair_distances(self) -> Doubles:
        """(m, m), squared."""
        return self._asked("pair_distances")

    def cosines(self) -> Doubles:
        """(m, m), and 0 for an input of zeros."""
        return self._asked("cosines")

    def sample(self, columns: Any) -> Floats:
        """(m, k): the inputs' values at these coordinates."""
        at = np.asarray(columns)
        if at.ndim != 1 or at.dtype.kind not in "iu" or not np.isin(at // self._size, 0).all():
            raise ValueError(f"columns are integers from 0 to {self._size - 1}")
        if len(self) * len(at) > MAX_SAMPLED_VALUES:
            raise ValueError(f"a sample has at most {MAX_SAMPLED_VALUES:,} values")
        return self._asked("sample", at.astype(np.float64))

    def _asked(
        self, name: str, figures: Doubles = NONE, by_layer: bool = False, vector: Floats | None = None
    ) -> Array:
        return np.asarray(self._ask(Request(name, self._rows, figures, by_layer, vector), None))

    def _weights(self, weights: Any) -> Doubles:
        if not (given := np.asarray(weights, np.float64)).ndim:
            raise TypeError("the sum or mean of Inputs takes a weight for each, and no axis")
        if given.shape != self._rows.shape or not np.isfinite(given).all():
            raise ValueError(f"weights are {len(self)} finite numbers, not {_described(given)}")
        return given

    def __array__(self, *_: object, **__: object) -> NoReturn:
        raise TypeError("Inputs cannot become an array")

    def __getattr__(self, name: str) -> NoReturn:
        methods = [each for each in vars(Inputs) if not each.startswith("_")]
        raise AttributeError(
            f"Inputs has no `{name}`.{suggestion(name, methods)} It has: {', '.join(methods)}"
        )


def is_taken_for_array(error: BaseException) -> bool:
    """Python, NumPy and PyTorch all name the class of what they cannot work with."""
    return isinstance(error, TypeError | AttributeError) and Inputs.__name__ in str(error)


def applied(function: ByCoordinate, rows: Floats) -> Floats:
    """What a function of `by_coordinate` makes of these columns."""
    if (values := np.asarray(function(rows), np.float32)).shape != rows.shape[1:]:
        raise ValueError(
            f"the function of `by_coordinate` made {values.shape} of {rows.shape}, not one a column"
        )
    return values


def as_vector(value: Any, size: int) -> Floats:
    with np.errstate(over="ignore"):
        vector = np.asarray(value, np.float32)
    if vector.shape != (size,):
        raise ValueError(f"a vector has shape ({size},), not {vector.shape}")
    return vector


def _described(array: Array) -> str:
    is_finite = array.dtype.kind != "f" or np.isfinite(array).all()
    return f"{array.dtype} of shape {array.shape}" if is_finite else "values that are not finite"
