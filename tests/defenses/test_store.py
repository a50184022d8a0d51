"""A store lends a buffer again only when nothing can read it any more."""

import numpy as np

from turncoat.defenses.store import Store


def test_a_buffer_serves_again_only_after_its_last_view():
    store = Store()
    view = store.take((4, 64))[1:].swapaxes(0, 1)[0]
    address = view.ctypes.data - 64 * view.itemsize
    other = store.take((4, 64))
    assert not np.shares_memory(view, other)
    del view
    assert store.take((3, 64)).ctypes.data == address
    assert store.take((40, 64)).shape == (40, 64)
