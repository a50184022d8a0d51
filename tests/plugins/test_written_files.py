"""What one call or process writes, or where it reads, is not mixed up with another's."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import numpy as np
import pytest

import turncoat
from tests.lab.small_runs import small_spec
from tests.plugins.files import write
from tests.plugins.test_frozen_folder import HERE, IN_A_STEP, MODEL, finished, make, outcome
from tests.service.test_submitted_files import held
from turncoat.bundle.bundle import build_bundle
from turncoat.process.clean_process import run_apart
from turncoat.results.evaluator import Evaluator
from turncoat.simulate.batch import check_sweep
from turncoat.spec import spec_to_dict
from turncoat.spec.frozen.boundary import tidy_up
from turncoat.spec.sweep import expand
from turncoat.training.stored import INITIAL_MODEL, map_array

DRAWS = """
def load():
    (HERE / "k").write_text(str(k := np.random.randint(1, 10_000)))
    return dict(x=np.eye(2)[y := np.arange(100) % 2] * k, y=y)
"""


def test_each_model_gets_what_its_own_runs_load_wrote(tmp_path):
    model = {"file": write(tmp_path, "m", "K = 1 / int(open('k').read())" + MODEL.format("K"))}
    data = {"file": write(tmp_path, "e", DRAWS, HERE), "normalize": False}
    specs = [small_spec(tmp_path, model=model, data=data, seed=seed) for seed in (1, 2)]

    def built(spec):
        run_apart(build_bundle, spec, tmp_path, bundle := tmp_path / f"{spec.seed}/bundle", "run", bytes(32))
        return int(held(bundle)[str(tmp_path / "k")]), int(map_array(bundle, "train_x").max())

    with ThreadPoolExecutor() as pool:
        first, second = pool.map(built, specs)
    assert first[0] == first[1] != second[0] == second[1]


def test_each_fork_of_a_model_has_its_own_place_in_an_open_file(tmp_path):
    make(tmp_path, {"table": "12"})
    source = """
TABLE, left = open("table", "rb", buffering=0), [0]
def is_as_left():
    found = TABLE.tell()
    left.append(TABLE.seek(os.getpid()))
    return found == left[-2]
"""
    finished(tmp_path, source + MODEL.format("1 / is_as_left()"), table="model")


@pytest.mark.parametrize(
    "way", ["open(K, 'a').close() or open(K).read()", "os.popen(f': >> {K}; cat {K}').read()"]
)
def test_a_file_that_is_not_held_cannot_be_read_after_adding_to_it(tmp_path, way):
    make(tmp_path, {"k": "1"})
    assert 'Add "k"' in outcome(tmp_path, "K = chr(107)\n" + IN_A_STEP.format(f"1 + len({way})"))


def test_what_poison_saves_is_kept(tmp_path):
    [mine] = make(tmp_path, {"flipped.npy": "precious"})
    source = f"""
from turncoat.lab.attacks.poison import LabelFlip
class attack(LabelFlip):
    def poison(self, x, y, classes):
        torch.save(y, Path("flipped.npy").resolve()), np.save({str(tmp_path / "far.npy")!r}, y.numpy())
        return x, classes - 1 - y
"""
    attack = {"file": write(tmp_path, "a", source, HERE), "count": 1, "via": "data"}
    finished(tmp_path, IN_A_STEP.format(1), attack=[attack])
    assert len(np.load(tmp_path / "far.npy")) and list(tmp_path.glob("run/scratch/**/flipped.npy"))
    assert mine.read_text() == "precious"


def test_poison_writes_to_a_log_that_the_first_lines_have_made(tmp_path):
    (logs := tmp_path / "logs").mkdir()
    source = f"""
LOG = open(f"{logs}/{{os.getpid()}}", "a")
class attack(Attack):
    def poison(self, x, y, classes):
        return print("flipped", file=LOG, flush=True) or (x, classes - 1 - y)
"""
    attack = {"file": write(tmp_path, "a", source, "import os"), "count": 1}
    finished(tmp_path, IN_A_STEP.format(1), attack=[attack])
    assert any(log.read_text() for log in logs.iterdir())


def test_poison_adds_to_older_logs_that_the_first_lines_have_opened(tmp_path):
    logs = make(tmp_path, dict.fromkeys(["far/plain", "far/logged", "project/near"], "old\n"))
    source = f"""
PLAIN, NEAR = open("{logs[0]}", "a+"), os.open("{logs[2]}", os.O_WRONLY | os.O_APPEND)
logging.basicConfig(filename="{logs[1]}", format="%(message)s")
TWIN = os.dup(NEAR)
def log(word):
    print(word, file=PLAIN, flush=True), logging.error(word)
    os.write(NEAR, word.encode()), os.write(TWIN, b"\\n")
log("top")
class attack(Attack):
    def poison(self, x, y, classes):
        return log("a") or (x, classes - 1 - y)
"""
    project = logs[2].parent
    attack = {"file": write(project, "a", source, "import logging, os"), "count": 2}
    spec = small_spec(project, attack=[attack])
    run_apart(build_bundle, spec, project, project / "run/bundle", "run", bytes(32))
    assert [log.read_text() for log in logs] == ["old\ntop\na\na\n"] * 3


def test_a_listed_file_is_frozen_even_in_a_folder_that_can_be_read(tmp_path, flag):
    flag.write_text("1")
    source = IN_A_STEP.format(f"open('{flag}').read() + os.popen('cat {flag}').read()")
    finished(tmp_path, source, files=[str(flag)])
    flag.write_text("2")
    assert turncoat.Run(tmp_path / "run").verify([1])


def test_what_a_metric_saves_is_kept_only_when_it_first_scores(tmp_path):
    metric = write(tmp_path, "m", "def metric(outputs, labels): return torch.save(outputs, 'kept') or 1.0")
    spec, bundle = small_spec(tmp_path, metric=[{"file": metric}]), tmp_path / "run/bundle"
    run_apart(build_bundle, spec, tmp_path, bundle, "run", bytes(32))
    for is_first in (False, True):
        with closing(Evaluator(bundle, is_first)) as evaluator:
            evaluator.evaluate(map_array(bundle, INITIAL_MODEL))
        assert any(tmp_path.rglob("kept")) == is_first


def test_each_fork_reads_back_what_it_wrote(tmp_path):
    source = """
import functools
@functools.cache
def saved(pid):
    Path("draft").write_text(str(pid)), os.replace("draft", "moved"), torch.save(pid, HERE / "native")
    return pid
def is_own():
    pid = saved(os.getpid())
    return "moved" in os.listdir() and int(os.popen("cat moved").read()) == torch.load("native") == pid
"""
    finished(tmp_path, source + MODEL.format("1 / is_own()"), table="model", steps=3)
    assert turncoat.Run(tmp_path / "run").verify([3])


def test_only_the_last_file_that_a_metric_overwrites_is_kept(tmp_path):
    source = """
def metric(outputs, labels):
    os.makedirs("out/deep", exist_ok=True)
    return Path("out/deep/latest").write_text(str(os.getpid()))
"""
    spec = small_spec(tmp_path, metric=[{"file": write(tmp_path, "m", source, HERE)}])
    run_apart(build_bundle, spec, tmp_path, bundle := tmp_path / "run/bundle", "run", bytes(32))
    with closing(Evaluator(bundle, is_first=True)) as evaluator:
        for _ in range(4):
            evaluator.evaluate(map_array(bundle, INITIAL_MODEL))
            assert len({each.read_text() for each in tmp_path.rglob("latest")}) == 1
    tidy_up(bundle.parent)
    [kept] = tmp_path.rglob("latest")
    assert kept.match(f"{tmp_path.name}/out/deep/latest") and not any(tmp_path.rglob(".forks"))


def test_a_fork_leaves_nothing_of_a_folder_that_it_has_deleted(tmp_path):
    source = """
import tempfile
def metric(outputs, labels):
    with tempfile.TemporaryDirectory(prefix="passing", dir=".") as folder:
        return Path(folder, "k").write_text("1")
"""
    spec = small_spec(tmp_path, metric=[{"file": write(tmp_path, "m", source, HERE)}])
    run_apart(build_bundle, spec, tmp_path, bundle := tmp_path / "run/bundle", "run", bytes(32))
    with closing(Evaluator(bundle, is_first=True)) as evaluator:
        evaluator.evaluate(map_array(bundle, INITIAL_MODEL))
        assert any(tmp_path.rglob(".forks")) and not any(tmp_path.rglob("passing*"))


def test_forks_keep_each_others_lines_in_a_log_that_can_be_read_too(tmp_path):
    source = """
LOGS = open("log", "w+", 1), open("all", "a", 1)
def logged():
    return all([log.write("x\\n") for log in LOGS])
logged()
"""
    finished(tmp_path, source + MODEL.format("1 / logged()"), table="model")
    logs = list(tmp_path.glob("run/scratch/**/log"))
    assert logs and all(log.read_text() == log.with_name("all").read_text() for log in logs)


def test_a_locked_draft_that_was_renamed_keeps_its_contents(tmp_path):
    source = """
import fcntl
def saved():
    name = f"saved-{os.urandom(8).hex()}"
    with open(draft := f"draft-{os.getpid()}", "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.write(name)
    return os.rename(draft, name) or 1
"""
    finished(tmp_path, source + MODEL.format("saved()"), table="model")
    files = list(tmp_path.glob("run/scratch/**/saved-*"))
    assert files and all(file.read_text() == file.name for file in files)


@pytest.mark.parametrize("call", ["fcntl.flock", "fcntl.lockf", "ctypes.CDLL(None).flock"])
def test_forks_lock_one_file(tmp_path, call):
    source = f"""
import ctypes, fcntl, time
def locked():
    with open("turn", "w") as lock, open("locks", "a") as log:
        {call}(lock.fileno(), fcntl.LOCK_EX)
        print(os.getpid(), file=lock, flush=True), print(os.getpid(), file=log, flush=True)
        return time.sleep(0.01) or print(os.getpid(), file=log) or 1
"""
    finished(tmp_path, source + MODEL.format("locked()"), table="model", cores=2)
    logs = [log.read_text().split() for log in tmp_path.glob("run/scratch/**/locks")]
    assert max(len({*words}) for words in logs) > 1 and all(words[::2] == words[1::2] for words in logs)


def test_forks_look_rows_up_in_a_table_that_stands_at_its_end(tmp_path):
    source = """
import time
TABLE = open("table", "w+b", 0)
TABLE.write(bytes(range(256)))
def finds():
    TABLE.seek(row := os.getpid() % 256), time.sleep(0.01)
    return TABLE.read() == bytes(range(row, 256))
"""
    finished(tmp_path, source + MODEL.format("1 / finds()"), table="model")


def test_a_download_lasts_and_a_run_goes_on_after_another_has_written_over_its_file(tmp_path):
    unpacking = "os.makedirs('new', exist_ok=True); os.chdir('new'); open('got', 'a'); os.chdir(HERE)"
    data = {"file": write(tmp_path, "e", DRAWS, HERE, unpacking), "normalize": False}
    model = "K = 1 / int(open('k').read())" + MODEL.format("K")
    finished(tmp_path, model, table="model", data=data)
    assert (tmp_path / "new/got").exists()
    [file] = make(tmp_path, {"k": "of another"})
    finished(tmp_path, model, table="model", data=data, steps=2)
    assert file.read_text() == "of another"


def test_a_sweeps_check_gives_the_model_what_load_writes_and_the_folder_nothing(tmp_path):
    model = {"file": write(tmp_path, "m", "K = 1 / int(open('k').read())" + MODEL.format("K"))}
    spec = small_spec(tmp_path, model=model, data={"file": write(tmp_path, "e", DRAWS, HERE)})
    cells = expand(spec_to_dict(spec) | {"sweep": {"workers": [4, 5]}}, tmp_path, ())
    check_sweep(cells, tmp_path, tmp_path / "out")
    assert not (tmp_path / "k").exists()
