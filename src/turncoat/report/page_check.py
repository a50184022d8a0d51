"""Compares a stored page with the one that its runs give.

A page of this release must have the same markup, apart from its drawings. One of an earlier release had
other words and colours, so there the texts that tell results are compared.
"""

import base64
import html
import re
from collections.abc import Iterator
from difflib import SequenceMatcher
from html.parser import HTMLParser

from turncoat.report.releases import Release

DRAWING = re.compile(r'<svg\b.*?</svg>\s*|(?<=href=")data:image/svg\+xml;base64,[\w+/=]*', re.DOTALL)
SAVED = re.compile(r'(?<=download=")([\w.]+)" href="data:text/csv;base64,((?:[\w+/]{4})*[\w+/=]{4})"')
BLOCKS = ("h1", "h2", "p", "li", "tr", "caption", "summary", "dt")
OF_EVENTS = ("Where a step's time goes", "Stalls (", "Faults, exits and leaders")  # headings
LEGENDS = re.compile(r"Mean ± standard deviation over seeds.*|A (cell|figure) is the mean .*")
MAX_QUOTED = 100


def saved_files(page: str) -> dict[str, bytes]:
    return {name: base64.b64decode(data + "==") for name, data in SAVED.findall(page)}


def drawings_in(page: str) -> Iterator[tuple[str, bytes]]:
    """Each is there twice, to be seen and to be saved. It has the name of the figure that it lies in."""
    name = ""
    for found in re.finditer(rf'<figure\b[^>]*\bid="([^"]*)"|</figure>|{DRAWING.pattern}', page, re.DOTALL):
        if found[0].startswith("<svg"):
            yield name, found[0].encode()
        elif found[0].startswith("data:"):
            try:
                yield name, base64.b64decode(found[0].partition(",")[2])
            except ValueError:
                yield name, b""
        else:
            name = html.unescape(found[1] or "")


def page_difference(stored: str, made: str, release: Release) -> str:
    """Nothing if they say the same. Their `saved_files` are left to the caller."""
    stored, made = (SAVED.sub(r'\1"', DRAWING.sub("", page)) for page in (stored, made))
    theirs, ours = _Texts(stored), _Texts(made, ("interval", "best") if release is Release.V0_7 else ())
    if release is Release.THIS:
        return _first_change(theirs.blocks + theirs.settings, ours.blocks + ours.settings) or _first_change(
            *([*filter(None, map(str.strip, it.splitlines()))] for it in (stored, made))
        )
    known = [it for it in theirs.settings if not it.startswith("audit.key ")]
    return _first_change(theirs.results(), ours.results()) or _first_change(
        known, [it for it in ours.settings if it in known]
    )


def _first_change(stored: list[str], made: list[str]) -> str:
    if stored == made:
        return ""
    _, first, last, start, end = next(
        each for each in SequenceMatcher(None, stored, made).get_opcodes() if each[0] != "equal"
    )
    if first == last:
        return f'it lacks "{made[start][:MAX_QUOTED]}"'
    truth = f'"{made[start][:MAX_QUOTED]}"' if start < end else "no such thing"
    return f'it says "{stored[first][:MAX_QUOTED]}", and they give {truth}'


class _Texts(HTMLParser):
    """Those of each heading, paragraph, tile and row, in their order."""

    def __init__(self, page: str, untold: tuple[str, ...] = ()) -> None:
        super().__init__()
        self._untold = untold
        self._parts: list[tuple[str, list[str]]] = []  # each under the heading of its <details>
        self._heading: list[str] = []
        self._is_skipping = False
        self.feed(page)
        texts = [(heading, " ".join(" ".join(words).split())) for heading, words in self._parts]
        self._texts = [(heading, text) for heading, text in texts if not heading.startswith("Settings")]
        self.settings = [text for heading, text in texts if heading.startswith("Settings")]
        self.blocks = [text for _, text in self._texts]

    def results(self) -> list[str]:
        def told() -> Iterator[str]:
            for heading, text in self._texts:
                if not (heading or text).startswith(OF_EVENTS):
                    yield LEGENDS.sub("", text)

        return list(filter(None, told()))

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        self._is_skipping = tag == "style" or dict(attrs).get("class") in ("save", *self._untold)
        if tag == "summary":
            self._heading = []
            self._parts.append(("", self._heading))
        elif tag in BLOCKS:
            self._parts.append(("".join(self._heading), []))

    def handle_endtag(self, tag: str) -> None:
        self._is_skipping = False
        if tag == "details":
            self._heading = []

    def handle_data(self, data: str) -> None:
        if self._parts and not self._is_skipping:
            self._parts[-1][1].append(data)
