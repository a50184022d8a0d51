"""Each import is traced to the library that installs it, whatever built that."""

import base64
import hashlib
import os
from importlib.machinery import EXTENSION_SUFFIXES

import pytest

from tests.training.bundles import make_spec
from turncoat.queue.snapshot import take_snapshot
from turncoat.spec.frozen.libraries import installed_version, providers_of


@pytest.fixture
def site(tmp_path, monkeypatch):
    (folder := tmp_path / "env/site-packages").mkdir(parents=True)
    monkeypatch.syspath_prepend(folder)
    return folder


def install(site, name, version, files, has_record=True):
    (info := site / f"{name}-{version}.dist-info").mkdir()
    (info / "METADATA").write_text(f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n")
    lines = [f"{info.name}/RECORD,,"]
    for file in files:
        (site / file).parent.mkdir(parents=True, exist_ok=True)
        (site / file).write_text(text := f"# {version}")
        digest = base64.urlsafe_b64encode(hashlib.sha256(text.encode()).digest()).decode().rstrip("=")
        lines.insert(0, f"{file},sha256={digest},{len(text)}")
    if has_record:
        (info / "RECORD").write_text("\n".join(lines))
    return info


def test_a_compiled_module_and_one_without_a_record_have_their_libraries(site):
    install(site, "fast_tools", "1", [f"boost{EXTENSION_SUFFIXES[0]}"])
    install(site, "bare", "1", ["bare/__init__.py"], has_record=False)
    assert providers_of(["boost.FACTOR", "bare", "nowhere"]) == {"fast_tools", "bare"}


def test_of_a_namespace_only_the_imported_library_counts(site):
    install(site, "lab_maths", "1", ["lab/maths/__init__.py"])
    install(site, "lab_mail", "1", ["lab/mail.py"])
    assert providers_of(["lab.maths.mean"]) == {"lab_maths"} and providers_of(["lab.mail"]) == {"lab_mail"}
    assert providers_of(["lab"]) == providers_of(["lab.*"]) == {"lab_maths", "lab_mail"}


@pytest.mark.parametrize("versions", [("1.0", "2.0"), ("2.0", "1.0")])
def test_of_two_records_in_a_folder_the_one_whose_files_are_there_counts(site, versions):
    last = [install(site, "knobs", version, ["knobs.py"]) for version in versions][-1]
    os.utime(last / "RECORD", (0, 0))
    assert installed_version("knobs") == versions[-1]


@pytest.mark.parametrize("function", ["send", "train"])
def test_an_import_within_a_workers_function_counts(site, tmp_path, function):
    install(site, "knobs", "1.0", ["knobs.py"])
    (project := tmp_path / "project").mkdir()
    (project / "own.py").write_text(f"def {function}(first, second):\n    import knobs\n")
    frozen = take_snapshot([make_spec(project, worker={"file": "own.py"})], project, None)
    assert [*frozen.versions.values()] == [{"knobs": "1.0"}]
