"""Which last words excuse a host's crashes: an error of its machine that may pass.

The words may be a plug-in's own, so an error such as a missing file excuses nothing.
"""

import errno
import re

from turncoat.exchange.threads import CRASHED

_NO_ROOM = "ENOSPC EDQUOT EFBIG ENOMEM ENOBUFS EMFILE ENFILE ENOLCK EAGAIN"
_BAD_DISK = "EROFS EIO EBADMSG EUCLEAN ESTALE ENODEV ENXIO EREMOTEIO EBUSY"
_NO_NETWORK = "EADDRINUSE EADDRNOTAVAIL ENETDOWN ENETUNREACH ENETRESET EHOSTDOWN EHOSTUNREACH ETIMEDOUT"
_LOST_PEER = "ECONNREFUSED ECONNRESET ECONNABORTED ENOTCONN EPIPE ECHILD ESRCH"
PASSING = {getattr(errno, name) for name in f"{_NO_ROOM} {_BAD_DISK} {_NO_NETWORK} {_LOST_PEER}".split()}
DENIED = {errno.EACCES, errno.EPERM}  # a disk that refuses the host is like one that is read-only
FULL_TEMPORARY = "No usable temporary directory"  # how `tempfile` tells of a full disk, with ENOENT


def may_pass(words: str) -> bool:
    """A negative number is the resolver's, for a name that it cannot look up now."""
    numbers = map(int, re.findall(r"\[Errno (-?\d+)\]", words))
    passing = PASSING | DENIED if words.startswith(f"exited with code {CRASHED} ") else PASSING
    return FULL_TEMPORARY in words or any(number in passing or number < 0 for number in numbers)
