"""What a drawing shows, whatever its format. Places are in points, and y rises."""

import io
import zlib
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from matplotlib.image import imread
from matplotlib.path import Path
from matplotlib.transforms import Affine2D
from numpy.typing import NDArray

UNREADABLE = (ValueError, LookupError, TypeError, OSError, SyntaxError, RecursionError, zlib.error)

Frame = tuple[float, ...]  # of a chart: left, bottom, right and top
Points = NDArray[np.float64]


class Pen(NamedTuple):
    colour: str
    fills: bool = False
    is_dashed: bool = False


class Shape(NamedTuple):
    pen: Pen
    path: Path  # of straight lines
    frame: Frame | None  # to which it is clipped

    @property
    def points(self) -> Points:
        return np.asarray(self.path.vertices)


class Words(NamedTuple):
    """One line. A tick's label follows its mark, and a legend's entry its sample."""

    text: str
    shapes_before: int
    frame: Frame | None  # the last one drawn in


class Bitmap(NamedTuple):
    colours: Points  # by row from the top, column and channel
    to_page: Affine2D  # from the unit square


@dataclass
class Sheet:
    has_glyphs: bool = False  # so its texts have been through a font
    frames: list[Frame] = field(default_factory=list)
    shapes: list[Shape] = field(default_factory=list)
    words: list[Words] = field(default_factory=list)
    bitmaps: list[Bitmap] = field(default_factory=list)

    def framed(self, box: list[float], to_page: Affine2D) -> Frame:
        x, y, width, height = box
        corners = to_page.transform([(x, y), (x + width, y + height)])
        frame = tuple(np.sort(corners, axis=0).ravel().round(3).tolist())
        self.frames += [frame] * (frame not in self.frames)
        return frame

    def draw(
        self, pen: Pen, moves: list[tuple[bool, list[float]]], to_page: Affine2D, frame: Frame | None
    ) -> None:
        """Each move says whether it draws, and ends with its last two numbers."""
        if moves:
            codes = [Path.LINETO if draws and at else Path.MOVETO for at, (draws, _) in enumerate(moves)]
            points = to_page.transform([numbers[-2:] for _, numbers in moves])
            self.shapes.append(Shape(pen, Path(points, codes), frame))

    def write(self, text: str) -> None:
        if text.strip():
            self.words.append(Words(text, len(self.shapes), self.frames[-1] if self.frames else None))

    def paste(self, png: bytes, to_page: Affine2D) -> None:
        self.bitmaps.append(Bitmap(np.atleast_3d(imread(io.BytesIO(png), "png"))[..., :3], to_page))


def matrix(a: float, b: float, c: float, d: float, e: float, f: float) -> Affine2D:
    return Affine2D.from_values(a, b, c, d, e, f)


def within(inner: Affine2D, outer: Affine2D) -> Affine2D:
    return Affine2D(outer.get_matrix() @ inner.get_matrix())
