"""The scheduler's office goes to a keeper that can do its work, and no job holds up another's."""

import threading
import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.service.test_job_files import blob_of, ended_job
from tests.support import eventually
from turncoat.ledger.cluster import load_cluster, write_local_cluster
from turncoat.ledger.errors import Unavailable
from turncoat.ledger.network.calls import Keepers
from turncoat.protocol.lead import Lead, Status
from turncoat.protocol.stalls import AWAITS_SCORER
from turncoat.queue.errors import NotNow
from turncoat.queue.files import peers
from turncoat.queue.files.job_files import JobFiles
from turncoat.queue.job import Board, Health, Pace
from turncoat.queue.machine import fitness
from turncoat.queue.machine.fitness import Fitness
from turncoat.queue.machine.hosts import Hosts
from turncoat.queue.policy import outlook as outlooks
from turncoat.queue.policy import spares
from turncoat.queue.policy.demand import START_STEPS, Experience, task_of
from turncoat.queue.policy.outlook import MAX_SCORED_EACH, Outlook, view_jobs, view_machines
from turncoat.queue.policy.pool import STUCK_S, Resources
from turncoat.queue.scheduling import job_actions, scheduler, scorer
from turncoat.queue.scheduling.blocked_leaders import SHUNNED_S
from turncoat.queue.scheduling.scheduler import Scheduler

SOUND = Health(memory_bytes=1 << 36, memory_free_bytes=1 << 36, disk_free_bytes=1 << 36, listed=256)
RUNNING = replace(ended_job(1), phase="running", outcome=None, bundle="bundle", started=1.0, machines=(3,))


@pytest.fixture
def cluster(tmp_path):
    """Three keepers and another machine, none of which runs."""
    return load_cluster(write_local_cluster(tmp_path, 4))


def table_of(jobs=(), **healths):
    healths = {k: replace(SOUND, **healths.get(f"m{k}", {})) for k in range(4)}
    table = SimpleNamespace(jobs={job.id: job for job in jobs}, healths=healths, board=Board(), changes=[])
    table.heads, table.last_steps, table.up = {}, {}, lambda *_: healths
    table.jobs_and_last_id = lambda: (table.jobs, len(jobs))
    table.change = lambda job, **fields: table.changes.append(fields)
    return table


def test_one_researchers_jobs_that_cannot_be_closed_hold_up_nobody_elses(cluster):
    def finish(job):
        finished.append(job.id) if job.owner == "bob" else never.wait()

    finished, never = [], threading.Event()
    jobs = [replace(ended_job(k), phase="closing", owner="ann" if k < 100 else "bob") for k in range(1, 101)]
    actions = SimpleNamespace(finish=finish, delete=None, awaits_scorer=lambda job: False)
    try:
        Scheduler(cluster, table_of(jobs), SimpleNamespace(index=0), actions)._clean_up(jobs)
        eventually(lambda: finished == ["100"])
    finally:
        never.set()


def test_a_keeper_that_cannot_do_the_work_leaves_the_office_unless_none_can(cluster):
    def fit(**healths):
        table = table_of(**healths)
        return [k for k in range(3) if Scheduler(cluster, table, SimpleNamespace(index=k), None)._is_fit()]

    unfit, full = {"can_schedule": False}, {"disk_free_bytes": 0}
    assert fit(m0=unfit) == [1, 2]
    assert fit(m0=unfit, m1=full, m2=unfit) == [1]
    assert fit(m0=unfit, m1=unfit, m2=unfit) == [0, 1, 2]


def test_a_machine_finds_out_that_it_cannot_write_or_reaches_too_few_keepers(cluster, tmp_path):
    keeper, plain = Fitness(cluster, 0, tmp_path / "gone"), Fitness(cluster, 3, tmp_path)
    for _ in range(fitness.TRIES):
        assert not keeper.problem
        keeper.try_disk()
        plain.try_disk()
    assert "cannot write" in keeper.problem and not plain.problem
    (tmp_path / "gone").mkdir()
    keeper.try_disk()
    for _ in range(fitness.TRIES):
        assert not keeper.problem
        keeper.try_links(has_stalled_job=False)
        plain.try_links(has_stalled_job=True)
    assert "too few keepers" in keeper.problem and "too few keepers" in plain.host_problem


def test_an_idle_machine_tries_its_links_too_and_with_large_packets(cluster, tmp_path, monkeypatch):
    def call(_keepers, _keeper, _request, *parts, **_):
        if sum(map(len, parts)) > 9000:
            raise Unavailable("dropped")
        return Mock(), b""

    monkeypatch.setattr(Keepers, "call", call)
    monkeypatch.setattr(fitness, "SELDOM_S", 0, raising=False)
    plain = Fitness(cluster, 3, tmp_path)
    for _ in range(fitness.TRIES):
        plain.try_links(has_stalled_job=False)
    assert "too few keepers" in plain.host_problem


@pytest.mark.parametrize("error", [TimeoutError, ConnectionRefusedError])
def test_a_keeper_whose_files_do_not_get_through_is_unfit_for_the_office(
    cluster, tmp_path, monkeypatch, error
):
    def request(method, *_, **__):
        if method == "PUT":
            raise error

    monkeypatch.setattr(
        peers, "NodeLink", lambda *_: Mock(request=request, getresponse=lambda: Mock(status=404))
    )
    files, keeper = JobFiles(cluster, 0, tmp_path), Fitness(cluster, 0, tmp_path)
    with pytest.raises(NotNow):
        files.share([blob_of(files.blobs, b"a bundle")])
    keeper.try_links(False, files.stuck_at)
    assert bool(keeper.problem) == (error is TimeoutError)


def test_files_that_were_stuck_on_a_link_do_not_count_once_it_has_healed(cluster, tmp_path, monkeypatch):
    keeper, answers = Fitness(cluster, 0, tmp_path), Mock(return_value=False)
    monkeypatch.setattr(keeper, "_answers", answers)
    monkeypatch.setattr(keeper, "_reaches", answers)
    for _ in range(fitness.TRIES):
        keeper.try_links(False)
    assert keeper.problem
    answers.return_value, last_timeout = True, fitness.time.monotonic() + peers.TRANSFER_S
    keeper.try_links(False, last_timeout)
    assert not keeper.problem
    keeper.try_links(False, fitness.time.monotonic() + peers.TRANSFER_S)  # of one begun since
    assert keeper.problem


@pytest.mark.parametrize(("cut_off", "moves"), [([3], [(0,)]), ([3, 1, 2], [(0,)]), ([3, 0], []), ([], [])])
def test_a_machine_that_reaches_too_few_keepers_gets_a_spare_if_the_scheduler_reaches_them(
    cluster, monkeypatch, cut_off, moves
):
    table = table_of([RUNNING], **{f"m{k}": {"can_host": False} for k in cut_off})
    paces, began = {"1": Pace(state="stalled", silent_s=60)}, time.monotonic()
    office = Scheduler(cluster, table, SimpleNamespace(index=0), None)
    for later_s in (1, 1 + spares.ALONE_S):
        monkeypatch.setattr(scheduler, "time", SimpleNamespace(monotonic=lambda s=later_s: began + s))
        office._mend(Outlook(cluster, table, [RUNNING], paces), [RUNNING], paces)
    assert [change["machines"] for change in table.changes] == moves


def test_a_jobs_reason_names_its_own_failing_host_and_no_other_jobs(cluster):
    jobs = [RUNNING, replace(RUNNING, id="2")]
    table = table_of(jobs, m3={"job_problems": {"2": "its host keeps failing"}})
    assert ["keeps failing" in view.reason for view in view_jobs(cluster, table, jobs)] == [False, True]


@pytest.mark.parametrize("placed", [(3,), (0, 3)])
def test_a_node_hosts_a_job_on_an_added_machine_only_in_its_place_and_with_the_new_file(tmp_path, placed):
    def started():
        hosts.tick()
        return [call.args[3].machines for call in machine.start_host.call_args_list]

    cluster, job = (
        load_cluster(write_local_cluster(tmp_path / "before", 3)),
        replace(RUNNING, machines=placed),
    )
    machine = Mock(index=0, folder=tmp_path, host_state=lambda _: "absent")
    hosts = Hosts(cluster, Mock(live_jobs=lambda: [job]), machine, Mock(folder_of=lambda _: tmp_path))
    assert not started()
    if 0 in placed:
        assert "lacks machine 3" in eventually(lambda: hosts.problems.get(job.run))
    cluster.path.write_bytes(write_local_cluster(tmp_path / "after", 4).read_bytes())
    cluster.take_in_added()
    assert eventually(started) == [placed] if 0 in placed else not started()
    assert not hosts.problems


@pytest.mark.parametrize("listed", [3, 4])
def test_an_added_machine_gets_work_once_every_node_has_it_in_its_file(cluster, listed):
    job = replace(RUNNING, phase="queued", machines=(), started=None, width=4, exact=True)
    table = table_of([job], m1={"listed": listed})
    assert sorted(Outlook(cluster, table, [job], {}).plan().start[job.id]) == list(range(listed))
    problems = [each.problem for each in view_machines(cluster, table)]
    assert ["file of machine 1" in each for each in problems] == [False, False, False, listed == 3]


@pytest.mark.parametrize("is_up", [True, False])
def test_a_job_goes_on_without_a_machine_that_is_down_and_not_in_the_file(tmp_path, is_up):
    cluster, job = load_cluster(write_local_cluster(tmp_path, 3)), replace(RUNNING, machines=(1, 3))
    table, actions = table_of([job]), Mock(scorer_stopped=lambda _: False)
    if not is_up:
        del table.healths[3]
    Scheduler(cluster, table, SimpleNamespace(index=0), actions)._attend(job)
    assert table.changes == ([] if is_up else [{"machines": (1,)}])


def test_a_scorer_is_given_up_only_for_failures_of_its_own(cluster, tmp_path, monkeypatch):
    def fails_for_good(last_words, answering):
        monkeypatch.setattr(scorer, "survey", lambda _: dict.fromkeys(range(answering), ready))
        one = scorer.SupervisedScorer(
            cluster, 0, table_of(), SimpleNamespace(live_folder=lambda _: tmp_path), RUNNING
        )
        one.is_told, one.child.last_logged = True, lambda: last_words
        assert not any(one._on_exit(1) for _ in range(scorer.TRIES))
        return one.is_hopeless

    ready = SimpleNamespace(ready=True, reason="")
    monkeypatch.setattr(scorer, "PATIENCE_S", 0)
    assert [fails_for_good("my own bug", answering) for answering in (1, 2, 3)] == [False, True, True]
    assert [fails_for_good(scorer.UNREADABLE, answering) for answering in (2, 3)] == [False, True]


@pytest.mark.parametrize("reason", ["", AWAITS_SCORER])
def test_a_running_job_fails_only_if_it_waits_for_a_scorer_that_keeps_crashing(
    cluster, tmp_path, monkeypatch, reason
):
    ledger = Mock(read=lambda: Lead(step=9, record_hash=b"", status=Status("stalled", reason)))
    for module in (scorer, job_actions):
        monkeypatch.setattr(module, "Ledger", lambda *_: ledger)
    monkeypatch.setattr(scorer, "survey", lambda _: dict.fromkeys(range(3), Mock(ready=True, reason="")))
    monkeypatch.setattr(scorer, "PATIENCE_S", 0)
    table, files = table_of(), SimpleNamespace(live_folder=lambda _: tmp_path, folder=tmp_path)
    table.end, actions = Mock(), job_actions.JobActions(cluster, 0, table, files)
    (tmp_path / "scorer.log").write_text("my own bug")
    one = actions._scorers[RUNNING.run] = scorer.SupervisedScorer(cluster, 0, table, files, RUNNING)
    for _ in range(scorer.TRIES):
        one._on_exit(1)
    actions.notice_end(RUNNING)
    assert actions.scorer_stopped(RUNNING) and table.end.called == bool(reason)


@pytest.mark.parametrize(
    ("states", "may_pause"),
    [
        (["running"] * 60, True),
        (["running"] * 3 + ["stalled"] * 60, False),
        (["stalled"] * 60 + ["running"] * 3, False),
        (["running", "stalled", "stalled"] * 20 + ["running"], True),
    ],
)
def test_a_job_is_not_paused_while_it_stalls_or_just_after_a_stalled_start(states, may_pause):
    turn = scheduler.Turn(0, 0, 0)
    paces = [
        turn.pace(now, Pace(states[:now].count("running"), state)) for now, state in enumerate(states, 1)
    ]
    assert task_of(replace(RUNNING, steps=9999), paces[-1], 4, Experience({}, 0, {})).may_pause == may_pause


def test_only_a_job_that_is_resuming_gets_more_time_after_a_setback():
    def is_stuck(reason):
        pace = Pace(state="stalled", reason=reason, silent_s=STUCK_S)
        return task_of(replace(RUNNING, setbacks=1), pace, 4, Experience({}, 0, {})).stuck

    assert is_stuck("awaiting workers 2, 3") and not is_stuck("the momentum of 2 is being recovered")


def test_a_researcher_whose_ended_jobs_pile_up_unscored_waits_and_no_other_does(cluster):
    jobs = [replace(RUNNING, id=str(k), phase="closing") for k in range(1, MAX_SCORED_EACH + 1)]
    queued = replace(RUNNING, phase="queued", started=None, machines=(), width=1)
    jobs += [replace(queued, id="98"), replace(queued, id="99", owner="bob")]
    outlook = Outlook(cluster, table_of(jobs), jobs, {})
    decided = outlook.plan()
    assert list(decided.start) == ["99"] and "to be scored" in outlook.waits(decided, jobs)["98"]


def test_a_round_weighs_only_the_front_of_long_lines_and_every_job_still_has_its_reason(cluster, monkeypatch):
    cores = sum(machine.cores for machine in cluster.machines)
    queued = replace(RUNNING, phase="queued", started=None, machines=(), width=4, step_s=1e4)
    needs = [Resources(cores, 1e15)] * 200 + [Resources(cores)] * 4000  # the first fit nowhere
    jobs = [replace(queued, id=str(k), owner=f"r{k % 2}", need=need) for k, need in enumerate(needs, 1)]
    table, weighed = table_of(jobs), []
    table.live_jobs = lambda: jobs
    monkeypatch.setattr(
        outlooks, "task_of", lambda *given, **more: weighed.append(1) or task_of(*given, **more)
    )
    assert list(Outlook(cluster, table, jobs, {}).plan().start) == ["201"] and len(weighed) < 100
    views = view_jobs(cluster, table, jobs)
    assert all("more memory" in view.reason and view.wait_s is None for view in views[:200])
    assert [view.reason for view in views[-2:]] == [f"waits behind its owner's job {k}" for k in (203, 202)]
    assert views[-1].wait_s == pytest.approx(4000 * (1 + START_STEPS) * 1e4, rel=0.01)


def test_after_a_good_try_only_a_stalled_job_brings_the_next_one_forward(cluster, tmp_path, monkeypatch):
    def tries_at(now, has_stalled_job):
        reaches.reset_mock()
        monkeypatch.setattr(fitness, "time", SimpleNamespace(monotonic=lambda: now))
        plain.try_links(has_stalled_job)
        return reaches.called

    plain = Fitness(cluster, 3, tmp_path)
    monkeypatch.setattr(plain, "_reaches", reaches := Mock(return_value=True))
    assert tries_at(0, False)
    assert not tries_at(soon := fitness.SELDOM_S - 1, False)
    assert tries_at(soon, True)
    assert tries_at(soon + fitness.SELDOM_S, False)


def test_a_keeper_that_could_not_commit_a_jobs_step_leaves_the_office_unless_all_are_worse(cluster):
    def fit(shunned, **healths):
        (table := table_of(**healths)).board = Board(shunned=shunned)
        return [k for k in range(3) if Scheduler(cluster, table, SimpleNamespace(index=k), None)._is_fit()]

    assert fit([0]) == [1, 2] and fit([0, 1, 2]) == [0, 1, 2]
    assert fit([0], m1={"can_schedule": False}, m2={"disk_free_bytes": 0}) == [0]


def test_the_next_scheduler_shuns_the_same_machines_for_a_while(cluster):
    table = table_of()
    table.board, table.board_age_s, table.live_jobs = Board(machine=0, shunned=[0, 3]), 99.0, list
    table.write_board = lambda board: setattr(table, "board", board)
    office = Scheduler(cluster, table, SimpleNamespace(index=1), Mock())
    office.tick()
    first = table.board
    eventually(lambda: office.tick() or table.board is not first)
    assert [(board.machine, board.shunned) for board in (first, table.board)] == [(1, [0, 3])] * 2
    assert not office._blocked.shunned(time.monotonic() + SHUNNED_S)
