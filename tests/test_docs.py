"""The manual's commands, specs and links are ones that exist."""

import re
import shlex
import shutil
import tomllib
from pathlib import Path

import pytest
from typer.main import get_command

from turncoat.bundle.bundle import check_settings
from turncoat.cli.main import make_app
from turncoat.search.command import vet
from turncoat.search.question import questions_of
from turncoat.spec import read_toml
from turncoat.spec.sweep import expand, load_sweep

ROOT = Path(__file__).parents[1]
MANUAL = [ROOT / "README.md", *sorted(ROOT.glob("docs/*.md")), *sorted(ROOT.glob("docs/*/*.md"))]
GUIDES = sorted(ROOT.glob("docs/start/guides/*.md"))  # test_guides.py runs their commands and specs
PAGES = [*MANUAL, *GUIDES, ROOT / "CHANGELOG.md", *ROOT.glob("journal/*.md"), *ROOT.glob("checks/*/*.md")]
COMMANDS = get_command(make_app())


def blocks(page, language):
    return re.findall(rf"```{language}\n(.*?)```", page.read_text(), re.DOTALL)


def check(tables, base):
    if "search" in tables:
        return vet(questions_of(tables, base))
    for cell in expand(tables, base):
        check_settings(cell.spec, base)


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def commands_in(page):
    """The words after `turncoat`, in blocks and in running text. A store's label starts like one."""
    lines = "\n".join(blocks(page, "sh")).replace("\\\n", " ").splitlines()
    for line in [*lines, *re.findall(r"`(turncoat (?!store 1)[a-z][^`]*)`", page.read_text())]:
        if "turncoat" in (words := shlex.split(line, comments=True)):
            yield words[words.index("turncoat") + 1 :]


@pytest.mark.parametrize("page", MANUAL, ids=lambda page: str(page.relative_to(ROOT)))
def test_a_page_s_commands_have_these_flags_and_their_specs_take_these_keys(page):
    for words in commands_in(page):
        command = COMMANDS
        while hasattr(command, "commands"):
            command = command.commands[words.pop(0)]
        flags = {flag for parameter in command.params for flag in parameter.opts}
        assert {word.lstrip("[") for word in words if word.startswith(("--", "[--"))} <= flags, words
        if words and words[0].startswith("examples/") and command.name != "search":
            sets = [words[at + 1] for at, word in enumerate(words) if word == "--set"]
            check_settings(load_sweep(ROOT / words[0], sets)[0].spec, ROOT / "examples")


@pytest.mark.parametrize("page", MANUAL, ids=lambda page: str(page.relative_to(ROOT)))
def test_a_page_s_specs_are_accepted(page, tmp_path):
    base = shutil.copytree(ROOT / "examples", tmp_path / "examples")
    for block in blocks(page, "toml"):
        check({"workers": 512, "steps": 200} | tomllib.loads(block), base)


@pytest.mark.parametrize("spec", sorted(ROOT.glob("examples/*.toml")), ids=lambda spec: spec.name)
def test_an_example_is_accepted(spec):
    check(read_toml(spec), spec.parent)


def test_every_command_is_in_the_reference():
    named = set(re.findall(r"`([a-z-]+)[ `]", (ROOT / "docs/reference/commands.md").read_text()))
    assert set(COMMANDS.commands) <= named


def test_every_link_leads_somewhere():
    broken = []
    for page in PAGES:
        for file, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", page.read_text()):
            target = page.parent / file if file else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                broken.append(f"{page.name}: {file}#{anchor}")
    assert not broken


def test_every_page_that_the_source_or_an_example_names_exists():
    files = [*ROOT.glob("src/turncoat/**/*.py"), *ROOT.glob("examples/*.py"), *ROOT.glob("examples/*.toml")]
    named = {page for file in files for page in re.findall(r"\bdocs/[\w/-]+\.md", file.read_text())}
    assert "docs/reference/plugins.md" in named
    assert not {page for page in named if not (ROOT / page).exists()}


def test_the_indexes_name_every_page():
    for folder, pages in (("", GUIDES), ("docs", MANUAL + GUIDES), ("journal", ROOT.glob("journal/*.md"))):
        named = re.findall(r"([\w-]+\.md)[)#]", (ROOT / folder / "README.md").read_text())
        assert {page.name for page in pages} - {"README.md"} <= set(named)
