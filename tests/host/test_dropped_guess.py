"""A guess that is dropped gives its memory back at once, since hosts seldom collect garbage."""

import gc
import weakref
from concurrent.futures import Future
from functools import partial
from unittest.mock import Mock

import numpy as np
import pytest

from turncoat.exchange.mailbox import Abandoned
from turncoat.host.jobs import Jobs, TicketJob
from turncoat.spec import PluginError


def await_seal(seal, inputs):
    seal.result()


def await_seal_after_an_error(seal, inputs):
    try:
        raise PluginError("defense", "raised")
    except PluginError:
        seal.result()


@pytest.mark.parametrize("step", [await_seal, await_seal_after_an_error])
def test_its_inputs_are_freed_without_the_garbage_collector(monkeypatch, request, step):
    pool = Mock(submit=lambda work, *given: work(*given))
    monkeypatch.setattr("turncoat.host.jobs.ThreadPool", Mock(return_value=pool))
    gc.disable()
    request.addfinalizer(gc.enable)
    seal, inputs = Future(), np.zeros(8)
    seal.set_exception(Abandoned())
    TicketJob(Jobs(Mock(), 1.0, Mock(), Mock()), Mock()).start(partial(step, seal, inputs))
    left = weakref.ref(inputs)
    del seal, inputs
    assert left() is None
