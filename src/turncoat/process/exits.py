"""How a host's exit code says whose fault its crash was. That needs no disk, and no plug-in prints it."""

import errno
import os
import traceback
from typing import NoReturn

from turncoat.system.failures import Failure

CRASHED = 70
CRASHED_ASIDE = 94  # for its machine or its fork server, which says nothing against the step
MET_PASSING_ERROR = 95  # of its machine, which counts against nothing

_NO_ROOM = "ENOSPC EDQUOT EFBIG ENOBUFS EMFILE ENFILE ENOLCK EAGAIN"
_BAD_DISK = "EROFS EIO EBADMSG EUCLEAN ESTALE ENODEV ENXIO EREMOTEIO EBUSY"
_NO_NETWORK = "EADDRINUSE EADDRNOTAVAIL ENETDOWN ENETUNREACH ENETRESET EHOSTDOWN EHOSTUNREACH ETIMEDOUT"
_LOST_PEER = "ECONNREFUSED ECONNRESET ECONNABORTED ENOTCONN EPIPE ECHILD ESRCH"
PASSING = {getattr(errno, name) for name in f"{_NO_ROOM} {_BAD_DISK} {_NO_NETWORK} {_LOST_PEER}".split()}
DENIED = {errno.EACCES, errno.EPERM}  # a disk that refuses the host is like one that is read-only


def may_pass(failure: Failure) -> bool:
    """A negative number is the resolver's, for a name that it cannot look up now."""
    return failure.blame != "experiment" and (failure.errno in PASSING or failure.errno < 0)


def exit_code(error: BaseException) -> int:
    failure = Failure.of(error)
    if may_pass(failure) or (failure.blame == "machine" and failure.errno in DENIED):
        return MET_PASSING_ERROR
    return CRASHED_ASIDE if failure.blame == "machine" else CRASHED


def crash(error: BaseException) -> NoReturn:
    """Its supervisor restarts the process, and the ledger has all that counts."""
    code = CRASHED_ASIDE  # if even this fails, as for memory
    try:
        code = exit_code(error)
        traceback.print_exception(error)
    finally:
        os._exit(code)
