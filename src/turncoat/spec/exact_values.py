"""A plug-in's `state` as MessagePack that gives back every value in its type and order.

MessagePack takes a subclass for its base, and a tuple for a list. So each type that it lacks is an
extension, and any other is refused. An object that can change is stored once, and then by its number.
"""

import io
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
from msgspec import msgpack

ARRAY, SCALAR, COLLECTION, AGAIN = 1, 2, 3, 4  # the extensions
PLAIN = frozenset({type(None), bool, int, float, str, bytes})
COLLECTIONS = (tuple, set, frozenset, dict, Counter, OrderedDict)
CHANGEABLE = (list, dict, set, np.ndarray)
DEFAULTS = (bool, int, float, str, list, *COLLECTIONS)
MAKERS: dict[str, Callable[[Any], Any]] = {
    **{kind.__name__: kind for kind in COLLECTIONS},
    **{f"defaultdict({kind.__name__})": partial(defaultdict, kind) for kind in DEFAULTS},
    "Counter": lambda pairs: Counter(dict(pairs)),
}


class _Again(int):
    """In place of the changeable object that was met after so many others."""


def exact(value: Any, met: dict[int, int]) -> Any:
    """What to encode in its place. `met` numbers the changeable objects so far. Raises TypeError."""
    kind = type(value)
    if kind in PLAIN:
        return value
    if isinstance(value, CHANGEABLE):
        if id(value) in met:
            return msgpack.Ext(AGAIN, msgpack.encode(met[id(value)]))
        met[id(value)] = len(met)
    if kind is list:
        return [exact(item, met) for item in value]
    if kind is dict and PLAIN.issuperset(map(type, value)):
        return {key: exact(item, met) for key, item in value.items()}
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
    if isinstance(value, dict):
        items = [[exact(key, met), exact(item, met)] for key, item in value.items()]
    else:
        items = [exact(item, met) for item in value]
    return msgpack.Ext(COLLECTION, msgpack.encode([name, items]))


def is_plain(value: Any, met: set[int] | None = None) -> bool:
    """Whether plain MessagePack gives back its like, but for the width of NumPy's numbers."""
    met = set() if met is None else met
    if type(value) not in (list, dict, np.ndarray):
        return type(value) in PLAIN or isinstance(value, np.number)
    if id(value) in met:
        return False
    met.add(id(value))
    items = [*value, *value.values()] if isinstance(value, dict) else value if isinstance(value, list) else ()
    return all(is_plain(item, met) for item in items)


def array_extension(array: np.ndarray) -> msgpack.Ext:
    file = io.BytesIO()
    np.save(file, array, allow_pickle=False)
    return msgpack.Ext(ARRAY, file.getbuffer())


def decoded(data: bytes | memoryview) -> Any:
    repeats: list[_Again] = []
    value = msgpack.decode(data, ext_hook=partial(_from_extension, repeats))
    return _rejoined(value, []) if repeats else value


def _from_extension(repeats: list[_Again], code: int, data: memoryview) -> Any:
    if code == ARRAY:
        return np.load(io.BytesIO(data))
    if code == AGAIN:
        repeats.append(_Again(msgpack.decode(data)))
        return repeats[-1]
    name, contents = msgpack.decode(data, ext_hook=partial(_from_extension, repeats))
    return np.frombuffer(contents, name)[0] if code == SCALAR else MAKERS[name](contents)


def _rejoined(value: Any, met: list[Any]) -> Any:
    """It meets the objects in the order in which `exact` did."""
    if isinstance(value, _Again):
        return met[value]
    if isinstance(value, tuple):
        return tuple(_rejoined(item, met) for item in value)
    if isinstance(value, CHANGEABLE):
        met.append(value)
    if isinstance(value, list):
        value[:] = [_rejoined(item, met) for item in value]
    elif isinstance(value, dict):
        for key in [*value]:
            value[key] = _rejoined(value[key], met)
    return value
