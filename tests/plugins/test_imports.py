"""An import gives a plug-in the module that Python would, frozen, or fails and names it."""

import shutil
import zipfile

import numpy as np
import pytest
from setuptools.command.editable_wheel import _finder_template

import turncoat
from tests.lab.small_runs import small_spec
from tests.plugins.test_frozen_folder import IN_A_STEP, MODEL, finished, make, outcome
from tests.service.lasting import lasting_cluster
from turncoat.queue.errors import BadRequest

SOUND = IN_A_STEP.format(1)
LOSS = "\nimport torch\ndef loss(logits, labels): return torch.nn.functional.cross_entropy(logits, labels)"
NN = "\nfrom torch import nn" + MODEL.format(1)
OPTIONAL = "try:\n    from settings import K\nexcept ImportError:\n    K = 0\nassert K == 1\n"


@pytest.fixture
def project(tmp_path):
    (tmp_path / "project").mkdir()
    return tmp_path / "project"


def test_another_plug_ins_folder_is_not_searched(tmp_path):
    defense = "import config\nassert config.K == 1\n" + SOUND
    make(tmp_path, {"config.py": "K = 1", "m/config.py": "K = 2", "m/net.py": NN, "d/rule.py": defense})
    finished(tmp_path, "", model={"file": "m/net.py"}, defense={"file": "d/rule.py"})


def test_a_model_and_its_loss_get_their_own_modules_or_the_clash_is_named(tmp_path):
    tables = {"model": {"file": "m/net.py"}, "loss": {"file": "l/cost.py"}}
    make(tmp_path, {"m/net.py": "import utils" + NN, "m/utils.py": "", "l/utils.py": "", "l/costs.py": ""})
    make(tmp_path, {"l/cost.py": "import utils" + LOSS})
    assert f'{tmp_path}/l/utils.py and {tmp_path}/m/utils.py are both "utils"' in outcome(
        tmp_path, SOUND, **tables
    )
    make(tmp_path, {"l/cost.py": "import costs" + LOSS}), (tmp_path / "l/utils.py").unlink()
    finished(tmp_path, SOUND, "mended", **tables)


def test_a_data_plug_ins_modules_do_not_reach_the_model(tmp_path):
    data = "import numpy as np, utils\ndef load(): return {'x': np.eye(90), 'y': np.arange(90) % utils.K}"
    make(tmp_path, {"m/net.py": "from utils import W" + NN, "m/utils.py": "W = 1"})
    make(tmp_path, {"s/rows.py": data, "s/utils.py": "K = 2"})
    finished(tmp_path, SOUND, model={"file": "m/net.py"}, data={"file": "s/rows.py", "batch": 4})


@pytest.mark.parametrize("table", ["defense", "model"])
def test_a_module_on_pythonpath_is_frozen_with_what_it_reads(tmp_path, project, monkeypatch, table):
    reading = "import os\nK = int(open(os.path.dirname(__file__) + '/k').read())"
    [module, _] = make(tmp_path, {"lib/settings.py": reading, "lib/k": "1"})
    monkeypatch.setenv("PYTHONPATH", str(module.parent))
    source = OPTIONAL + (SOUND if table == "defense" else NN)
    finished(project, source, table=table)
    module.write_text("K = 2")
    assert "settings.py: is read by a plug-in, and has other" in outcome(
        project, source, table=table, steps=2
    )
    assert turncoat.Run(project / "run").verify([1])
    monkeypatch.delenv("PYTHONPATH"), shutil.rmtree(module.parent)
    finished(project, source, table=table, steps=2)


def test_a_module_beside_installed_ones_is_frozen_and_hides_none_beside_the_plug_in(
    tmp_path, project, monkeypatch
):
    installed = {
        "lib/tiny.py": "",
        "lib/utils.py": "",
        "lib/tiny-1.dist-info/RECORD": "tiny.py,,\nutils.py,,",
    }
    make(tmp_path, installed | {"lib/settings.py": "K = 1", "lib/late.py": "", "project/utils.py": "J = 1"})
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "lib"))
    top = "import tiny, importlib.metadata as m; m.version('numpy')\nfrom utils import J\n"
    finished(project, top + OPTIONAL + SOUND)
    make(tmp_path, {"lib/settings.py": "K = 2"})
    assert turncoat.Run(project / "run").verify([1])
    assert 'Add "../lib/late.py"' in outcome(project, "__import__('LATE'.lower())\n" + SOUND, "computed")


def test_an_editable_package_whose_folder_has_another_name_is_frozen(tmp_path, project, monkeypatch):
    finder = _finder_template("settings", {"settings": str(tmp_path / "repo/src")}, {})
    start = "import __editable___settings as finder; finder.install()"
    make(tmp_path / "site-packages", {"__editable___settings.py": finder, "sitecustomize.py": start})
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site-packages"))
    [_, module] = make(tmp_path / "repo/src", {"__init__.py": "from .k import K", "k.py": "K = 1"})
    finished(project, OPTIONAL + SOUND)
    module.write_text("K = 2")
    assert turncoat.Run(project / "run").verify([1])


@pytest.mark.parametrize("entry", ["HERE.parent / 'third' / 'party'", "'../third/party'", "{!r}"])
def test_a_folder_that_it_adds_to_the_path_is_frozen_and_hides_a_library(tmp_path, project, entry):
    folder = tmp_path / "third/party"
    make(
        folder,
        {
            "settings.py": "K = 1",
            "hypothesis/__init__.py": "from .own import K",
            "hypothesis/own.py": "K = 1",
        },
    )
    adding = f"import sys\nsys.path.insert(0, str({entry.format(str(folder))}))\nfrom hypothesis import K\n"
    finished(project, source := adding + OPTIONAL + SOUND)
    shutil.rmtree(folder)
    finished(project, source, steps=2)


@pytest.mark.parametrize(
    ("entry", "file", "named"),
    [
        ("../lib", "settings.py", "../lib/settings.py"),
        ("../lib", "settings/__init__.py", "../lib/settings"),
        ("../lib.zip", "settings.py", "../lib.zip"),
    ],
)
def test_a_module_that_was_not_foreseen_is_named_and_that_mends_it(tmp_path, project, entry, file, named):
    make(tmp_path / "lib", {file: "K = 1"})
    with zipfile.ZipFile(tmp_path / "lib.zip", "w") as archive:
        archive.writestr(file, "K = 1")
    source = f"import sys\nsys.path.append({entry[::-1]!r}[::-1])\n" + OPTIONAL + SOUND
    assert f'Add "{named}" to the spec\'s `files`' in outcome(project, source)
    finished(project, source, files=[named])


def test_a_package_that_only_a_step_names_is_asked_for_whole(tmp_path):
    make(tmp_path, {"pkg2/__init__.py": "from .k import K", "pkg2/k.py": "K = 1"})
    source = IN_A_STEP.format("1 if step < 2 else __import__(f'pkg{step}').K")
    assert 'Add "pkg2" to' in outcome(tmp_path, source, steps=2)


@pytest.mark.parametrize("folder", ["resnet-v1.5", "rule", "code", "../src/proj/rules", "."])
def test_a_plug_in_in_any_folder_imports_relatively(project, folder):
    files = {
        "rule.py": "from .k import K\nfrom . import J\n" + SOUND,
        "k.py": "K = 1",
        "__init__.py": "J = 1",
    }
    [file, *others] = make(project / folder, files)
    assert turncoat.aggregate(np.ones((4, 1)), file) == 1
    finished(project, "", defense={"file": f"{folder}/rule.py"})
    for each in others:
        each.unlink()
    assert turncoat.Run(project / "run").verify([1])


def test_trying_a_defense_out_notices_an_edit_of_its_module(tmp_path):
    [file, _] = make(
        tmp_path,
        {"d.py": "def defend(rows):\n import near\n return [near.K]", "near.py": "from far import K"},
    )
    for factor in (1, 30):
        make(tmp_path, {"far.py": f"K = {factor}"})
        assert turncoat.aggregate(np.ones((4, 1)), file) == factor


def test_a_module_in_the_commands_folder_does_not_look_absent(tmp_path, project, monkeypatch):
    make(tmp_path, {"lib/settings.py": "K = 1"}), monkeypatch.chdir(tmp_path)
    source = "import sys\nsys.path.append('bil'[::-1])\n" + OPTIONAL + SOUND
    assert "A relative path starts at the spec's folder" in outcome(project, source)


@pytest.mark.cluster
def test_a_job_has_its_authors_modules_or_is_refused(tmp_path, project, monkeypatch):
    make(tmp_path, {"lib/settings.py": "K = 1", "given/near.py": "", "hid/far.py": ""})
    source = "import sys\nsys.path += ['../lib', '/nowhere']\nimport near\n" + OPTIONAL
    hidden = "import sys\nsys.path.append('dih/..'[::-1])\ntry:\n import far\nexcept ImportError:\n pass\n"
    make(project, {"d.py": source + SOUND, "e.py": hidden + SOUND})
    sound, lacking = (small_spec(project, steps=1, defense={"file": each}) for each in ("d.py", "e.py"))
    with lasting_cluster(tmp_path, "--machines", 1) as cluster:
        monkeypatch.setenv("PYTHONPATH", str(tmp_path / "given"))
        with pytest.raises(BadRequest, match=r'Add "\.\./hid'):
            cluster.admin.submit_all([lacking], project)
        [job] = cluster.admin.submit_all([sound], project)
        shutil.rmtree(tmp_path / "lib"), shutil.rmtree(tmp_path / "given"), monkeypatch.delenv("PYTHONPATH")
        assert cluster.admin.wait(job).state == "finished"


def test_a_library_may_seek_its_records_in_a_folder_of_pythonpath(tmp_path, monkeypatch):
    make(tmp_path, {"far/other.py": "", "project/any": ""})
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}/far:{tmp_path}/gone")
    source = "from importlib.metadata import version\nversion('numpy')\n"
    finished(tmp_path / "project", source + "def defend(rows): return version('torch') and rows.mean(0)")
