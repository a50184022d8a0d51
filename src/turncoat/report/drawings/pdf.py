"""The part of PDF that Matplotlib writes: one page, plain objects, and streams that are at most deflated."""

import re
import struct
import zlib
from contextlib import suppress
from dataclasses import dataclass, field, replace

from matplotlib.colors import to_hex
from matplotlib.transforms import Affine2D

from turncoat.report.drawings.sheet import Frame, Pen, Sheet, matrix, within

STRING = rb"\((?:\\.|[^\\()])*\)"
OBJECT = re.compile(rb"^(\d+) 0 obj\n(.*?)(?:\nstream\n(.*?)\nendstream)?\nendobj$", re.DOTALL | re.MULTILINE)
TOKEN = re.compile(STRING + rb"|/?[^\s/\[\]()]+", re.DOTALL)
ESCAPES = {b"n": b"\n", b"r": b"\r"}
MAX_STREAM_BYTES = 1 << 28


@dataclass
class _State:
    to_page: Affine2D = field(default_factory=Affine2D)
    frame: Frame | None = None
    fill: str = "#000000"
    stroke: str = "#000000"
    is_dashed: bool = False
    font: bytes = b""


def read_pdf(data: bytes) -> Sheet:
    return _Reader(data).sheet


class _Reader:
    def __init__(self, data: bytes) -> None:
        self.sheet = Sheet(has_glyphs=True)
        self._objects = {number: (head, stream) for number, head, stream in OBJECT.findall(data)}
        heads = b"\n".join(head for head, _ in self._objects.values())
        self._named = dict(re.findall(rb"(/[^\s/]+)\s+(\d+)\s+0\s+R", heads))
        self._letters: dict[bytes, dict[int, str]] = {}
        [page] = re.findall(rb"/Contents\s+(\d+)\s+0\s+R", heads)
        self._run(page, _State())

    def _stream(self, number: bytes) -> bytes:
        head, stream = self._objects[number]
        return zlib.decompressobj().decompress(stream, MAX_STREAM_BYTES) if b"/Flate" in head else stream

    def _run(self, number: bytes, state: _State) -> None:
        saved: list[_State] = []
        moves: list[tuple[bool, list[float]]] = []
        values: list[float] = []
        names: list[bytes] = []
        box, text = list[float](), ""
        for token in TOKEN.findall(self._stream(number)):
            if token[0] in b"+-.0123456789":
                values.append(float(token))
                continue
            if token[0] in b"/(":
                names.append(token)
                continue
            match token:
                case b"q":
                    saved.append(replace(state))
                case b"Q":
                    state = saved.pop()
                case b"cm":
                    state.to_page = within(matrix(*values), state.to_page)
                case b"g" | b"rg":
                    state.fill = _colour(values)
                case b"G" | b"RG":
                    state.stroke = _colour(values)
                case b"d":
                    state.is_dashed = len(values) > 1
                case b"m" | b"l" | b"c":
                    moves.append((token != b"m", values))
                case b"re":
                    x, y, width, height = box = values
                    corners = [[x, y], [x + width, y], [x + width, y + height], [x, y + height], [x, y]]
                    moves += [(bool(at), corner) for at, corner in enumerate(corners)]
                case b"W":
                    state.frame = self.sheet.framed(box, state.to_page)
                case b"n":
                    moves = []
                case b"S" | b"s" | b"f" | b"f*" | b"B" | b"B*" | b"b" | b"b*":
                    line = Pen(state.stroke, is_dashed=state.is_dashed)
                    pen = line if token in b"Ss" else Pen(state.fill, fills=True)
                    self.sheet.draw(pen, moves, state.to_page, state.frame)
                    moves = []
                case b"Do":
                    self._place(names[0], state)
                case b"Tf":
                    state.font = names[0]
                case b"Tj" | b"TJ":
                    text += "".join(self._decoded(_unescaped(each), state.font) for each in names)
                case b"ET":
                    self.sheet.write(text)
                    text = ""
            values, names = [], []

    def _place(self, name: bytes, state: _State) -> None:
        head, _ = self._objects[number := self._named[name]]
        if re.search(rb"/Subtype\s+/Image", head):
            self.sheet.paste(_png(head, self._stream(number)), state.to_page)
        elif not name.startswith(b"/F"):  # a glyph beyond Unicode's first plane
            self._run(number, replace(state))

    def _decoded(self, codes: bytes, font: bytes) -> str:
        found = re.search(rb"/ToUnicode\s+(\d+)", self._objects[self._named[font]][0])
        if not found:
            return codes.decode("cp1252", "replace")
        if font not in self._letters:
            self._letters[font] = _letters(self._stream(found[1]))
        return "".join(self._letters[font].get(code, "") for (code,) in struct.iter_unpack(">H", codes))


def _letters(table: bytes) -> dict[int, str]:
    letters = {}
    for first, texts in re.findall(rb"<(\w+)> <\w+> \[([^]]*)\]", table):
        for code, text in enumerate(re.findall(rb"<(\w*)>", texts), int(first, 16)):
            with suppress(ValueError):
                letters[code] = bytes.fromhex(text.decode()).decode("utf-16-be")
    return letters


def _unescaped(string: bytes) -> bytes:
    return re.sub(rb"\\(.)", lambda found: ESCAPES.get(found[1], found[1]), string[1:-1], flags=re.DOTALL)


def _colour(values: list[float]) -> str:
    red, green, blue = values * 3 if len(values) == 1 else values
    return to_hex((red, green, blue))


def _png(head: bytes, rows: bytes) -> bytes:
    """A PDF image has a PNG file's rows, without their filters' bytes if it is not compressed."""
    sizes = {name: int(value) for name, value in re.findall(rb"/(\w+)\s+(\d+)", head)}
    width, height = sizes[b"Width"], sizes[b"Height"]
    if b"Predictor" not in sizes:
        length = len(rows) // height
        rows = b"".join(b"\0" + rows[at : at + length] for at in range(0, len(rows), length))
    palette = re.search(rb"/Indexed\s+/DeviceRGB\s+\d+\s+(%s)" % STRING, head, re.DOTALL)
    header = struct.pack(">2I5B", width, height, sizes[b"BitsPerComponent"], 3 if palette else 2, 0, 0, 0)
    colours = [b"PLTE" + _unescaped(palette[1])] if palette else []
    return b"\x89PNG\r\n\x1a\n" + b"".join(
        struct.pack(">I", len(chunk) - 4) + chunk + struct.pack(">I", zlib.crc32(chunk))
        for chunk in (b"IHDR" + header, *colours, b"IDAT" + zlib.compress(rows), b"IEND")
    )
