"""Whether a stored drawing says what a figure does.

Its bytes, layout and choice of ticks follow Matplotlib's version and the author's fonts. So the figure is
laid into the frames of the stored charts, and what a reader takes from those is compared: the texts, each
tick's value, the legend's colours, and every line, band, mark and pixel, to within a line's width.
"""

import pathlib
import re
import struct
import unicodedata
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import product
from typing import NamedTuple

import numpy as np
from matplotlib.axes import Axes
from matplotlib.axis import Axis
from matplotlib.colors import to_hex
from matplotlib.figure import Figure
from matplotlib.lines import Line2D
from matplotlib.patches import Patch
from matplotlib.path import Path
from matplotlib.ticker import FixedLocator, PercentFormatter
from matplotlib.transforms import Bbox, BboxTransformTo, Transform

from turncoat.report.drawings.pdf import read_pdf
from turncoat.report.drawings.sheet import UNREADABLE, Bitmap, Frame, Pen, Points, Shape, Sheet, Words
from turncoat.report.drawings.svg import read_svg
from turncoat.report.figures import STYLE, style

GRAIN = 0.25  # points. Lines are compared on a raster this fine
NEAR = 0.5  # points, within which two places are the same
TICKS_REACH = 8  # points into a frame
PIXELS_REACH = 1.5  # by which resampling moves the border between two cells
MAX_SAMPLES = 1 << 24  # of one path
NUMBER = r"[-+]?\d+(?:\.\d+)?(?:e[-+]?\d+)?"
TICK, OFFSET = re.compile(rf"({NUMBER})(%?)"), re.compile(rf"(1e-?\d+)?((?=[-+]){NUMBER})?")


class _Differs(Exception):
    pass


class _Chart(NamedTuple):
    axes: Axes
    to_page: Transform  # from data


class Stored(NamedTuple):
    file: pathlib.Path
    name: str  # of the figure
    data: bytes

    @property
    def is_in_a_page(self) -> bool:
        return self.file.suffix == ".html"


def wrong_drawings(
    stored: Sequence[Stored],
    figures: Iterable[tuple[str, Figure]],
    only_texts: Callable[[str], bool] = lambda _: False,
) -> Iterator[tuple[pathlib.Path, str]]:
    """Each file with one that is not the figure of its name, and how it differs."""
    wrongs = dict.fromkeys(stored, "they give no such figure")
    with style():
        for name, figure in figures if stored else ():
            for each in (it for it in stored if it.name == name and wrongs[it]):
                wrongs[each] = drawing_difference(each.data, figure, only_texts(name))
    told = (
        (it.file, f"in its figure {it.name}, " * it.is_in_a_page + how) for it, how in wrongs.items() if how
    )
    return iter(dict.fromkeys(told))


def drawing_difference(stored: bytes, figure: Figure, only_texts: bool = False) -> str:
    """Nothing if they say the same. Call it inside `style`."""
    try:
        sheet = read_pdf(stored) if stored.startswith(b"%PDF") else read_svg(stored)
        if len(sheet.frames) != len(figure.axes):
            return f"it has {len(sheet.frames)} charts, and they give {len(figure.axes)}"
        charts = {frame: _laid(axes, frame) for frame, axes in zip(sheet.frames, figure.axes, strict=True)}
        samples = _check_texts(sheet, figure, charts)
        if not only_texts:
            shapes = [shape for at, shape in enumerate(sheet.shapes) if at not in samples]
            for frame, chart in charts.items():
                _check_shapes(shapes, frame, chart)
            _check_bitmaps(sheet.bitmaps, list(charts.values()))
    except _Differs as error:
        return str(error)
    except (*UNREADABLE, struct.error) as error:
        return f"it is no drawing of Turncoat's ({error})"
    return ""


def _laid(axes: Axes, frame: Frame) -> _Chart:
    axes.get_xlim(), axes.get_ylim()  # which scales them
    return _Chart(axes, axes.transScale + axes.transLimits + BboxTransformTo(Bbox.from_extents(*frame)))


def _texts_of(figure: Figure, charts: dict[Frame, _Chart]) -> Iterator[tuple[str, Frame, Pen | None]]:
    """In the order of drawing, apart from numbers at ticks. A legend's come with their samples' pens."""
    for frame, (axes, _) in charts.items():
        texts = []
        for axis in (axes.xaxis, axes.yaxis):
            if isinstance(axis.get_major_locator(), FixedLocator):
                texts += axis.get_major_formatter().format_ticks([*axis.get_majorticklocs()])
            texts.append(axis.get_label_text())
        texts += [*(each.get_text() for each in axes.texts), axes.get_title("left")]
        yield from ((text, frame, None) for text in texts)
    last = [*charts][-1]
    yield from ((each.get_text(), last, None) for each in figure.texts)
    for legend in figure.legends:
        for text, sample in zip(legend.get_texts(), legend.legend_handles, strict=True):
            assert isinstance(sample, Line2D | Patch)
            pen = _pen_of(sample) if isinstance(sample, Line2D) else Pen(to_hex(sample.get_facecolor()))
            yield text.get_text(), last, pen


def _pen_of(line: Line2D) -> Pen:
    return Pen(to_hex(line.get_color()), is_dashed=line.is_dashed())


def _check_texts(sheet: Sheet, figure: Figure, charts: dict[Frame, _Chart]) -> set[int]:
    """Returns the legend's shapes. It reads backwards, since a title may be a number, as ticks are."""
    texts = _texts_of(figure, charts)
    due = [(line, at, pen) for text, at, pen in texts for line in text.split("\n") if _spelled(line, sheet)]
    samples: set[int] = set()
    numbers: dict[Frame, list[Words]] = defaultdict(list)
    for at, words in reversed([*enumerate(sheet.words)]):
        is_due = due and _spelled(words.text, sheet) == _spelled(due[-1][0], sheet)
        if is_due and (words.frame in (None, due[-1][1]) or not TICK.fullmatch(words.text)):
            text, _, pen = due.pop()
            if pen and words.shapes_before > sheet.words[at - 1].shapes_before:  # or it lies off the page
                samples.add(words.shapes_before - 1)
                if sheet.shapes[words.shapes_before - 1].pen._replace(fills=False) != pen:
                    raise _Differs(f'its legend has another line for "{text}"')
        elif _spelled(words.text, sheet) and not words.text.startswith(r"$\mathdefault"):  # a minor tick
            words = words._replace(text=words.text.replace("\N{MINUS SIGN}", "-"))
            if not (words.frame and (TICK.fullmatch(words.text) or OFFSET.fullmatch(words.text))):
                raise _Differs(f'it says "{words.text[:80]}", which they do not give')
            numbers[words.frame].append(words)
    if due:
        raise _Differs(f'it lacks "{due[-1][0]}"')
    for frame, labels in numbers.items():
        _check_ticks(labels[::-1], sheet.shapes, charts[frame])
    return samples


def _spelled(text: str, sheet: Sheet) -> str:
    """A font may lack other scripts, join letters, and turn a line with Arabic or Hebrew around."""
    if not sheet.has_glyphs:
        return " ".join(text.split())
    letters = unicodedata.normalize("NFKC", text)
    kept = [it for it in letters if "!" <= it <= "~" or it in "±≥≤∞\N{MINUS SIGN}"]
    is_turned = any(unicodedata.bidirectional(it) in ("R", "AL") for it in letters)
    return "".join(sorted(filter(str.isalnum, kept)) if is_turned else kept)


def _check_ticks(labels: Sequence[Words], shapes: Sequence[Shape], chart: _Chart) -> None:
    """An axis may end with a factor and an offset for all of its ticks."""
    scales: dict[int, tuple[float, float]] = {}
    ticks = []
    for words, before in zip(labels, [None, *labels], strict=False):
        mark = shapes[words.shapes_before - 1].points if words.shapes_before else np.zeros((0, 2))
        is_marked = len(mark) == 2
        along = int(is_marked and np.ptp(mark[:, 1]) < np.ptp(mark[:, 0]))
        if isinstance((chart.axes.xaxis, chart.axes.yaxis)[along].get_major_locator(), FixedLocator):
            raise _Differs(f'it says "{words.text}", which they do not give')
        if not is_marked and chart.axes.images:
            continue  # it has no grid, and the author's style no marks
        if before and before.shapes_before == words.shapes_before and (end := OFFSET.fullmatch(words.text)):
            scales[along] = float(end[1] or 1), float(end[2] or 0)
        else:
            ticks.append((words.text, along, mark[0]))
    for text, along, place in ticks:
        ends = chart.to_page.inverted().transform([place - NEAR, place + NEAR])[:, along]
        if not _reads((chart.axes.xaxis, chart.axes.yaxis)[along], text, *scales.get(along, (1, 0)), ends):
            raise _Differs(f'its tick "{text}" stands at {ends.mean():.3g}')


def _reads(axis: Axis, text: str, factor: float, offset: float, ends: Points) -> bool:
    if isinstance(formatter := axis.get_major_formatter(), PercentFormatter):  # which rounds
        return text in (formatter(end).replace("\N{MINUS SIGN}", "-") for end in (*ends, ends.mean()))
    found = TICK.fullmatch(text)
    value = float(found[1]) / (100 if found[2] else 1) * factor + offset if found else np.nan
    return bool(ends.min() <= value <= ends.max())


def _check_shapes(shapes: Sequence[Shape], frame: Frame, chart: _Chart) -> None:
    ours: dict[Pen, list[Points]] = defaultdict(list)
    for pen, path in _paths_of(chart):
        ours[pen].append(_along(path, frame))
    shapes = [it for it in shapes if it.frame in (frame, None) and not _is_of_the_grid(it)]
    title = chart.axes.get_title("left").replace("\n", " ")
    theirs: dict[Pen, list[Points]] = defaultdict(list)
    unmarked: dict[Pen, list[Points]] = defaultdict(list)
    for shape, is_mark in zip(shapes, _marks_among(shapes, frame, chart), strict=True):
        points = _along(shape.path, frame, 0 if shape.frame else TICKS_REACH)
        theirs[shape.pen].append(points)
        unmarked[shape.pen] += [points] * (not is_mark)
    for pen in ours.keys() | theirs.keys():
        if not (_lie_on(unmarked[pen], ours[pen], frame) and _lie_on(ours[pen], theirs[pen], frame)):
            raise _Differs(f'what "{title}" shows in {pen.colour} differs')


def _is_of_the_grid(shape: Shape) -> bool:
    return shape.pen[:2] == (STYLE["grid.color"], False) and len(shape.points) == 2


def _paths_of(chart: _Chart) -> Iterator[tuple[Pen, Path]]:
    for line in chart.axes.lines:
        if line.get_linestyle() != "None":  # a rule across the chart is not in the data's units
            to_data = line.get_transform() - chart.axes.transData
            points = chart.to_page.transform(to_data.transform(line.get_xydata()))
            yield _pen_of(line), Path(points)
    for each in chart.axes.collections:
        fills = len(each.get_facecolor()) > 0
        colour = np.asarray(each.get_facecolor() if fills else each.get_edgecolor())[0]
        pen = Pen(to_hex(colour), fills, is_dashed=not fills)  # a band, or the lines of stalls
        yield from ((pen, chart.to_page.transform_path(path)) for path in each.get_paths())


def _marks_among(shapes: Sequence[Shape], frame: Frame, chart: _Chart) -> list[bool]:
    """Which are the figure's marks, of which none may be missing."""
    boxes = np.array([[it.points.min(0), it.points.max(0)] for it in shapes]).reshape(-1, 2, 2)
    centres, sizes = boxes.mean(1), np.ptp(boxes, axis=1).max(1)
    colours, found = np.array([it.pen.colour for it in shapes]), np.zeros(len(shapes), bool)
    for line in (it for it in chart.axes.lines if it.get_marker() not in ("", "None")):
        fits = (colours == to_hex(line.get_color())) & (sizes > 0) & (sizes <= line.get_markersize() + NEAR)
        for point in chart.to_page.transform(line.get_xydata()):
            found |= (there := fits & (abs(centres - point).max(1) <= NEAR))
            if not there.any() and _are_inside(point[None], frame, -NEAR).all():
                raise _Differs("it lacks a mark")
    return found.tolist()


def _are_inside(points: Points, frame: Frame, depth: float) -> np.ndarray:
    return np.asarray(
        ((points >= np.add(frame[:2], depth)) & (points <= np.subtract(frame[2:], depth))).all(1)
    )


def _along(path: Path, frame: Frame, depth: float = 0) -> Points:
    """Points of its lines, no more than a grain apart, as far as they are so deep in the frame."""
    left, bottom, right, top = frame
    cut = path.cleaned(remove_nans=True, clip=(left, bottom, right, top))
    points, codes = np.asarray(cut.vertices), np.asarray(cut.codes)
    draws = codes[1:] == Path.LINETO
    starts, steps = points[:-1][draws], np.diff(points, axis=0)[draws]
    counts = np.ceil(np.hypot(*steps.T) / GRAIN).astype(int)
    if counts.sum() > MAX_SAMPLES:
        raise ValueError("a line is too long")
    which = np.repeat(np.arange(len(counts)), counts)
    parts = (np.arange(len(which)) - (np.cumsum(counts) - counts)[which] + 0.5) / counts[which]
    samples = starts[which] + parts[:, None] * steps[which]
    inside: Points = samples[_are_inside(samples, frame, depth or -GRAIN / 2)]
    return inside


def _lie_on(some: list[Points], others: list[Points], frame: Frame) -> bool:
    """Those at the very edge of the frame may have their like just outside it."""
    ours, theirs = (np.concatenate([np.zeros((0, 2)), *each]) for each in (some, others))
    ours = ours[_are_inside(ours, frame, NEAR)]
    left, known = (np.unique((it // GRAIN).astype(np.int64) @ (1 << 32, 1)) for it in (ours, theirs))
    reach = range(-round(NEAR / GRAIN), round(NEAR / GRAIN) + 1)
    for x, y in sorted(product(reach, reach), key=np.linalg.norm):
        left = left[~np.isin(left + (x << 32) + y, known)] if len(left) else left
    return not len(left)


def _check_bitmaps(bitmaps: Sequence[Bitmap], charts: Sequence[_Chart]) -> None:
    images = [(image, chart) for chart in charts for image in chart.axes.images]
    if len(images) != len(bitmaps):
        raise _Differs(f"it has {len(bitmaps)} pictures, and they give {len(images)}")
    for (image, chart), (colours, to_page) in zip(images, bitmaps, strict=True):
        cells = image.to_rgba(np.asarray(image.get_array()))[..., :3]
        left, right, bottom, top = image.get_extent()
        height, width, _ = colours.shape
        to_data, is_right = to_page + chart.to_page.inverted(), np.zeros((height, width), bool)
        rows, columns = np.arange(height) + 0.5, np.arange(width) + 0.5
        for down, across in product(np.linspace(-PIXELS_REACH, PIXELS_REACH, 5), repeat=2):
            x = to_data.transform(np.c_[(columns + across) / width, 0 * columns])[:, 0]
            y = to_data.transform(np.c_[0 * rows, 1 - (rows + down) / height])[:, 1]
            row, column = (
                np.clip(part * count, 0, count - 1).astype(int)
                for part, count in zip(
                    ((y - top) / (bottom - top), (x - left) / (right - left)), cells.shape, strict=False
                )
            )
            ys, xs = np.nonzero(~is_right)
            is_right[ys, xs] = abs(cells[row[ys], column[xs]] - colours[ys, xs]).max(1, initial=0) < 0.01
        if not is_right[1:-1, 1:-1].all():
            raise _Differs("its picture differs")
