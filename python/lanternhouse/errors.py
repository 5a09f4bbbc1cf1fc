"""What the library raises."""

from enum import IntEnum


class Code(IntEnum):
    """As in lanternhouse.h."""

    AGAIN = -1
    MISUSE = -2
    CLOSED = -3
    RESET = -4
    FAILED = -5
    IN_USE = -6
    IN_DOUBT = -7

    NOT_FOUND = -100
    BAD_DESCRIPTOR = -101
    OFFLINE = -102
    RENDEZVOUS_FAILED = -103
    KEY_MISSING = -104
    KEY_REJECTED = -105
    BAD_ADDRESS = -106
    TIMEOUT = -107
    BUSY = -108
    NO_QUORUM = -109
    REFUSED = -110
    NOT_LANTERN = -111
    CLIENT_FULL = -112
    OVERLOADED = -113
    UPGRADE = -114
    ASLEEP = -115
    RETIRED = -116


class Error(OSError):
    """Its text is for this machine's user, and may name files, so never send it to a peer."""

    code = Code.FAILED


class MisuseError(Error, ValueError):
    """A bad argument, setting or file."""

    code = Code.MISUSE


class ClosedError(Error):
    """The stream, the listener or their node has been closed."""

    code = Code.CLOSED


class ResetError(Error, ConnectionResetError):
    """The stream was cut, so bytes may be missing."""

    code = Code.RESET


class InDoubtError(Error):
    """All reached the service's machine, and its host cannot see whether it was read."""

    code = Code.IN_DOUBT


class DialError(Error, ConnectionError):
    """`code` says why. With BUSY, `retry_after` is the seconds to wait."""

    retry_after = 0


def error_of(number: int, why: str, retry_after: int) -> Error:
    error: Error
    if number <= Code.NOT_FOUND:
        error = DialError(why)
        error.retry_after = retry_after
    else:
        known = (MisuseError, ClosedError, ResetError, InDoubtError)
        kinds = {kind.code.value: kind for kind in known}
        error = kinds.get(number, Error)(why)
    if number in list(Code):
        error.code = Code(number)
    return error
