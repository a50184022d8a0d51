"""A plug-in's `state` as MessagePack that gives back every value in its type and order.

MessagePack takes a subclass for its base, and a tuple for a list. So each type that it lacks is an
extension, and any other is refused.
"""

import io
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
from msgspec import msgpack

ARRAY, SCALAR, COLLECTION = 1, 2, 3  # the extensions
PLAIN = frozenset({type(None), bool, int, float, str, bytes})
COLLECTIONS = (tuple, set, frozenset, dict, Counter, OrderedDict)
DEFAULTS = (bool, int, float, str, list, *COLLECTIONS)
MAKERS: dict[str, Callable[[Any], Any]] = {
    **{kind.__name__: kind for kind in COLLECTIONS},
    **{f"defaultdict({kind.__name__})": partial(defaultdict, kind) for kind in DEFAULTS},
    "Counter": lambda pairs: Counter(dict(pairs)),
}


def exact(value: Any) -> Any:
    """What to encode in its place. Raises TypeError."""
    kind = type(value)
    if kind in PLAIN:
        return value
    if kind is list:
        return [exact(item) for item in value]
    if kind is dict and PLAIN.issuperset(map(type, value)):
        return {key: exact(item) for key, item in value.items()}
    if kind is np.ndarray:
        return array_extension(value)
    if isinstance(value, np.generic) and kind is not np.void:
        array = np.asarray(value)
        return msgpack.Ext(SCALAR, msgpack.encode([array.dtype.str, array.tobytes()]))
    name = kind.__name__
    if kind is defaultdict:
        name += f"({getattr(value.default_factory, '__name__', '...')})"
    if kind not in COLLECTIONS and not (kind is defaultdict and value.default_factory in DEFAULTS):
        raise TypeError(f"it has a {name}")
    items = [list(pair) for pair in value.items()] if isinstance(value, dict) else list(value)
    return msgpack.Ext(COLLECTION, msgpack.encode([name, exact(items)]))


def array_extension(array: np.ndarray) -> msgpack.Ext:
    file = io.BytesIO()
    np.save(file, array, allow_pickle=False)
    return msgpack.Ext(ARRAY, file.getbuffer())


def from_extension(code: int, data: memoryview) -> Any:
    if code == ARRAY:
        return np.load(io.BytesIO(data))
    name, contents = msgpack.decode(data, ext_hook=from_extension)
    return np.frombuffer(contents, name)[0] if code == SCALAR else MAKERS[name](contents)
