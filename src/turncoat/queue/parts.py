"""A submission's parts, by which a key that is used again tells a repeat from another experiment.

The body is not checked yet, so nothing is assumed of its specs' shape.
"""

from collections import defaultdict
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any

import msgspec
from blake3 import blake3

from turncoat.bundle.identity import by_name, part_of
from turncoat.bundle.watching import UPLOADED
from turncoat.queue.submission import Submission, index_in
from turncoat.spec import SpecError
from turncoat.spec.frozen.index import Frozen
from turncoat.spec.own_settings import FUNCTIONS
from turncoat.spec.schema import DECLARED
from turncoat.spec.signatures import IN_ORDER, Sources

FOUND = "the files of "  # before a table's name: what only a check on the author's disk can make complete
EXAMPLES = "the examples at data.path"  # which only a check on a keeper can tell
DIGEST_BYTES = 16


class Parts:
    def __init__(self, body: bytes) -> None:
        self._submission, self._frozen = Submission(format=0, specs=[]), Frozen(folder="/", is_checked=True)
        with suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError, StopIteration):
            self._submission = msgspec.json.decode(body, type=Submission)
            self._frozen = index_in(self._submission.files)
        self._sees_order, self._contents = cache(self._takes_keywords), cache(self._contents_of)

    @property
    def may_lack_files(self) -> bool:
        return not self._frozen.is_checked

    @property
    def with_far_data(self) -> list[int]:
        """The places of the specs whose data lies on the keepers."""
        tables = (_lower(_lower(spec).get("data")) for spec in self._submission.specs)
        return [at for at, data in enumerate(tables) if str(data.get("path")).startswith("/")]

    def digests(self) -> dict[str, str]:
        """By each part's name."""
        try:
            return self._digests()
        except (ValueError, RecursionError) as error:  # as for places that are no absolute paths
            raise SpecError("submission", f"cannot be read: {error}.") from error

    def digests_like(self, earlier: bytes) -> dict[str, str]:
        """To compare with that submission's. In one of 0.7.0, the variables that plug-ins read count."""
        then, frozen = Parts(earlier)._frozen, self._frozen
        if then.env is not None or frozen.env is None:
            return self.digests()
        frozen.variables = {name: frozen.variables.get(name, it) for name, it in then.variables.items()}
        frozen.asked = {
            place: then.asked.get(then.plugins.get(it, ""), []) for it, place in frozen.plugins.items()
        }
        return {name: digest for name, digest in self.digests().items() if name not in DECLARED}

    def _digests(self) -> dict[str, str]:
        submission, frozen = self._submission, self._frozen
        parts, plugins = defaultdict[str, list[Any]](list), defaultdict[str, set[str]](set)
        for at, spec in enumerate(submission.specs):
            for name, value in spec.items():
                parts[name] += [at, self._meaning(name, value, plugins[name])]
        named = {place: frozen.files.get(place, "") for each in frozen.named.values() for place in each}
        sent = {
            name: _digest(it) for name, it in submission.files.items() if not name.startswith(f"{UPLOADED}/")
        }
        parts["files"] += [by_name(named), sorted(sent.items()), sorted(submission.folders or ())]
        parts["machines"].append(submission.machines or 0)
        for name, files in plugins.items():
            for file in sorted(files & frozen.plugins.keys()):
                part = part_of(frozen, self._stored, frozen.plugins[file], submission.specs)
                parts[FOUND + name].append([*map(sorted, part[:-1])])  # no repeat needs the libraries
        return {name: _digest(msgspec.json.encode(part)) for name, part in parts.items()}

    def _meaning(self, where: str, value: Any, plugins: set[str]) -> Any:
        """Without the orders that nothing can see, and with what its files hold."""
        if isinstance(value, list):
            return [self._meaning(where, each, plugins) if isinstance(each, dict) else each for each in value]
        if not isinstance(value, dict):
            return value
        table, file = dict(value), str(value.get("file", ""))
        plugins.add(file)
        if where == "defense" and "before" in table:
            table["before"] = self._meaning("defense.before", table["before"], plugins)
        if not (file and self._sees_order(file, FUNCTIONS.get(where, "attack"))):
            table = dict(sorted(table.items()))
        return [table, self._contents(file), self._contents(str(table.get("path", "")))]

    def _takes_keywords(self, file: str, function: str) -> bool:
        if not (place := self._frozen.plugins.get(file)):
            return True
        files, roots = self._frozen.files, [*map(Path, self._frozen.roots(place))]
        sources = Sources(roots, lambda path: self._stored(files[str(path)]) if str(path) in files else None)
        return IN_ORDER in sources.parameters(Path(place), function)

    def _contents_of(self, name: str) -> list[object]:
        """Of a file or folder that was sent, and of what it imports."""
        files, frozen = self._submission.files, self._frozen
        own = [_digest(files[each]) for each in sorted(files) if f"{each}/".startswith(f"{name}/")]
        imported = frozen.imported.get(frozen.plugins.get(name, ""), ())
        return [own, by_name({each: frozen.files.get(each, "") for each in imported})]

    def _stored(self, digest: str) -> bytes:
        return self._submission.files.get(f"{UPLOADED}/{digest}", b"")


def _lower(table: object) -> dict[str, Any]:
    return {key.lower(): value for key, value in table.items()} if isinstance(table, dict) else {}


def _digest(data: bytes) -> str:
    return blake3(data).hexdigest(DIGEST_BYTES)
