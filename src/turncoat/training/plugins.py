"""Calling a function from a researcher's file, with its table's settings."""

import copy
import inspect
from collections.abc import Mapping
from functools import partial
from pathlib import Path
from typing import Any

from turncoat.spec.errors import SpecError, suggestion
from turncoat.spec.plugins import load_plugin, plugin_errors, running


def call_plugin(path: Path, name: str, where: str, settings: Mapping[str, Any], *arguments: Any) -> Any:
    function = bind_plugin(path, name, where, settings, len(arguments))
    with running():
        return function(*arguments)


def bind_plugin(
    path: Path, name: str, where: str, settings: Mapping[str, Any], arguments: int, **offered: Any
) -> "partial[Any]":
    """The function of that many `arguments`, given its settings and whatever it names of the `offered`."""
    function = load_plugin(path, name)
    with plugin_errors():
        signature = inspect.signature(function)
    return partial(function, **keywords_for(signature, path, name, where, settings, arguments, **offered))


def keywords_for(
    signature: inspect.Signature,
    path: Path,
    name: str,
    where: str,
    settings: Mapping[str, Any],
    arguments: int,
    **offered: Any,
) -> dict[str, Any]:
    parameters = list(signature.parameters.values())[arguments:]
    known = [parameter.name for parameter in parameters]
    if all(parameter.kind != parameter.VAR_KEYWORD for parameter in parameters):
        for key in settings:
            if key not in known:
                message = f"is not a parameter of {name}() in {path.name}.{suggestion(key, known)}"
                raise SpecError(f"{where}.{key}", message)
    keywords = {key: value for key, value in offered.items() if key in known} | copy.deepcopy(dict(settings))
    try:
        signature.bind(*[None] * arguments, **keywords)
    except TypeError as error:
        raise SpecError(where, f"{name}() in {path.name} cannot be called: {error}.") from error
    return keywords
