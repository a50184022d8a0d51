"""The code of a stored run's plug-ins, for readers that may not run it."""

import ast
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path
from typing import Any

from turncoat.bundle.held import plugin_places
from turncoat.bundle.reach import has_other_libraries
from turncoat.spec import Spec
from turncoat.spec.frozen.index import FOLDER, Frozen, read_index
from turncoat.spec.own_settings import files_of
from turncoat.spec.signatures import Sources


class Code:
    """Its methods take a table's dotted key."""

    def __init__(self, spec: Spec, bundle: Path) -> None:
        frozen = Frozen(folder="/")
        with suppress(OSError):  # the search for rot names the file, and says what to do
            frozen = read_index(bundle / FOLDER) or frozen
        self._frozen = frozen
        self._copies = {Path(place): bundle / FOLDER / digest for place, digest in frozen.files.items()}
        self._places = {}
        for where, file in files_of(spec).items():
            self._places[where] = place = plugin_places(frozen).get(where, str(bundle / file))
            self._copies[Path(place)] = bundle / file

    def tables(self, *parts: str) -> list[str]:
        """Those of these parts that name a plug-in."""
        return [where for where in self._places if where.partition(".")[0] in parts]

    def parameters(self, where: str, function: str) -> set[str]:
        roots = [*map(Path, self._frozen.roots(place := self._places[where]))]
        return Sources(roots, self._read).parameters(Path(place), function)

    def mentions(self, where: str, *words: str) -> bool:
        return any(word.encode() in module for module in self._modules(where) for word in words)

    def may_mention(self, where: str, *words: str) -> bool:
        """Also through any library of which we know nothing."""
        return has_other_libraries(self._modules(where), self._imported(where)) or self.mentions(
            where, *words
        )

    def defaults(self, where: str, name: str, keys: Collection[str]) -> dict[str, Any]:
        """Those that its class gives these fields. Raises ValueError if they are computed or in doubt."""
        found: dict[str, Any] = {}
        keys = self.parameters(where, name).intersection(keys)
        nodes = (node for module in self._modules(where) if keys for node in ast.walk(ast.parse(module)))
        for each in (each for node in nodes if isinstance(node, ast.ClassDef) for each in node.body):
            if isinstance(each, ast.AnnAssign) and each.value and (key := ast.unparse(each.target)) in keys:
                value = ast.literal_eval(each.value)
                if found.setdefault(key, value) != value:
                    raise ValueError(key)
        return found

    def _imported(self, where: str) -> set[str]:
        return {self._places[where], *self._frozen.imported.get(self._places[where], ())}

    def _modules(self, where: str) -> list[bytes]:
        return [self._read(Path(each)) or b"" for each in self._imported(where)]

    def _read(self, place: Path) -> bytes | None:
        with suppress(KeyError, OSError):  # `verify` tells of a file that is lost
            return self._copies[place].read_bytes()
        return None
