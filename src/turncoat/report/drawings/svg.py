"""The part of SVG that Matplotlib writes."""

import base64
import re
from xml.etree.ElementTree import Element, fromstring

from matplotlib.colors import to_hex
from matplotlib.transforms import Affine2D

from turncoat.report.drawings.sheet import Frame, Pen, Sheet, matrix, within

LINK = "{http://www.w3.org/1999/xlink}href"
NUMBER = re.compile(r"[-+]?(?:\d+\.?\d*|\.\d+)(?:e[-+]?\d+)?")
UNSEEN = ("defs", "metadata", "title", "desc")


def read_svg(data: bytes) -> Sheet:
    root, sheet = fromstring(data), Sheet()
    by_id = {each.get("id"): each for each in root.iter()}

    def visit(element: Element, style: dict[str, str], to_page: Affine2D, frame: Frame | None) -> None:
        tag = element.tag.rpartition("}")[2]
        style = style | element.attrib | dict(re.findall(r"([\w-]+):\s*([^;]*)", element.get("style", "")))
        if tag in UNSEEN or style.get("display") == "none" or float(style.get("opacity", 1)) == 0:
            return
        if tag == "text":
            return sheet.write("".join(element.itertext()))
        to_page = _transformed(element.get("transform", ""), to_page)
        if clip := element.get("clip-path"):
            frame = sheet.framed(_box(by_id[clip[len("url(#") : -1]][0]), to_page)
        x, y, width, height = _box(element)
        if tag in ("svg", "g"):
            for child in element:
                visit(child, style, to_page, frame)
        elif tag == "use":
            visit(by_id[element.attrib[LINK][1:]], style, within(matrix(1, 0, 0, 1, x, y), to_page), frame)
        elif tag == "image":
            png = base64.b64decode(element.attrib[LINK].partition(",")[2])
            sheet.paste(png, within(matrix(width, 0, 0, -height, x, y + height), to_page))
        elif tag == "path":
            moves = re.findall(r"([a-df-yA-Y])([^a-df-zA-Z]*)", element.get("d", ""))
            if any(verb not in "MLQC" for verb, _ in moves):
                raise ValueError("it has a path of another program")
            if pen := _pen(style):
                sheet.draw(pen, [(verb != "M", _numbers(rest)) for verb, rest in moves], to_page, frame)
        else:
            raise ValueError(f"it has a <{tag}>")

    visit(root, {}, matrix(1, 0, 0, -1, 0, 0), None)
    return sheet


def _pen(style: dict[str, str]) -> Pen | None:
    def colour(part: str, default: str) -> str:
        name = style.get(part, default)
        return "" if name == "none" or float(style.get(f"{part}-opacity", 1)) == 0 else to_hex(name)

    if fill := colour("fill", "black"):
        return Pen(fill, fills=True)
    stroke = colour("stroke", "none")
    return Pen(stroke, is_dashed="stroke-dasharray" in style) if stroke else None


def _transformed(text: str, to_page: Affine2D) -> Affine2D:
    for verb, rest in re.findall(r"(\w+)\(([^)]*)\)", text):
        values = _numbers(rest)
        by_verb = {
            "matrix": values,
            "scale": [values[0], 0, 0, values[-1], 0, 0],
            "translate": [1, 0, 0, 1, *values, 0][:6],
        }
        to_page = within(matrix(*by_verb[verb]), to_page)
    return to_page


def _box(element: Element) -> list[float]:
    return [_numbers(element.get(name, "0"))[0] for name in ("x", "y", "width", "height")]


def _numbers(text: str) -> list[float]:
    return list(map(float, NUMBER.findall(text)))
