from turncoat.protocol.attendance import (
    FIRST_BACKOFF_STEPS,
    FLOOD_STEPS,
    HOPE_STEPS,
    MAX_BACKOFF_STEPS,
    MEMORY_STEPS,
    Attendance,
)


def miss(attendance, step):
    """Return for how many steps worker 0 is not awaited after it misses this one."""
    attendance.on_missed(0, step)
    return next(steps for steps in range(MAX_BACKOFF_STEPS + 1) if attendance.awaited(0, step + steps))


def test_each_miss_backs_off_for_longer_up_to_a_cap():
    attendance, step, backoffs = Attendance(), 1, []
    for _ in range(8):
        backoffs.append(miss(attendance, step))
        step += backoffs[-1]
    assert backoffs == sorted(backoffs)
    assert (backoffs[0], backoffs[-1]) == (FIRST_BACKOFF_STEPS, MAX_BACKOFF_STEPS)
    assert attendance.awaited(1, 1)


def test_a_miss_while_not_awaited_adds_nothing():
    attendance = Attendance()
    miss(attendance, 1)
    assert miss(attendance, 2) == FIRST_BACKOFF_STEPS - 1


def test_one_miss_is_forgiven_by_being_on_time_but_alternating_is_not():
    attendance = Attendance()
    miss(attendance, 1)
    attendance.on_time(0, 2)
    assert attendance.awaited(0, 3)
    miss(attendance, 3)
    attendance.on_time(0, 4)
    assert not attendance.awaited(0, 5)


def test_after_a_second_miss_a_worker_is_expected_only_while_its_inputs_get_in():
    attendance = Attendance()
    step = 1 + miss(attendance, 1)
    assert attendance.expected(0, step)
    miss(attendance, step)
    assert not attendance.expected(0, step + 1)
    attendance.on_time(0, step + 1)
    assert attendance.expected(0, step + 1 + HOPE_STEPS)
    assert not attendance.expected(0, step + 2 + HOPE_STEPS)


def test_old_misses_are_forgotten():
    attendance = Attendance()
    assert miss(attendance, 1 + miss(attendance, 1) + MEMORY_STEPS) == FIRST_BACKOFF_STEPS


def test_nothing_waits_for_a_worker_who_floods():
    attendance = Attendance()
    attendance.on_flood(0, 1)
    assert attendance.irregular({0, 1}) == {0}
    for step in range(1, 1 + FLOOD_STEPS):
        assert not any(
            test(0, step) for test in (attendance.awaited, attendance.expected, attendance.returning)
        )
        attendance.on_time(0, step)
    assert attendance.awaited(0, 1 + FLOOD_STEPS)
