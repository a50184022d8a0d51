"""Why a cluster did not do what it was asked. Each kind travels as its HTTP status."""

FETCHED_EARLY = "fetched while job"  # begins the reason in such a copy's status
BEING_STORED = "results are being stored"  # in a `NotNow` that is worth a longer wait
OUTPUTS_LACK = "its outputs lack"  # begins the end of a closed job's reason
LACK_FILE = "outputs/lacking.txt"  # has that in a fetched run


class RequestError(Exception):
    status = 500


class BadRequest(RequestError):
    status = 400


class NoToken(RequestError):
    status = 401


class Forbidden(RequestError):
    status = 403


class NotFound(RequestError):
    status = 404


class WrongState(RequestError):
    status = 409


class TooLarge(RequestError):
    status = 413


class NotNow(RequestError):
    """There is no quorum or no room. The same request may succeed later, or on another node."""

    status = 503


BY_STATUS = {kind.status: kind for kind in RequestError.__subclasses__()}
