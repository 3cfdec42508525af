"""The exceptions. Each message names the place, the cause and, where there is one, the remedy."""

from __future__ import annotations


class Error(Exception):
    """Anything that the store refuses or fails to do."""


class Invalid(Error, ValueError):
    """An argument or a value makes no sense."""


class NotFound(Error, LookupError):
    """There is no such dataset, sensor or file."""


class Unstable(Error):
    """The instant was not stable within `wait`."""


class Expired(Error):
    """The instant is past the dataset's retention."""


class Lost(Error):
    """No replica has the data any more."""


class Unavailable(Error):
    """Nobody who could answer was reached."""


class Denied(Error):
    """The certificate does not allow it, or the sensor has another writer."""


class Mismatch(Error):
    """Digests differ."""


class Unsafe(Error):
    """It would endanger a promise, as writing to a finished archive would."""


class Rejected(Error):
    """Some records were not saved."""


class Overloaded(Error):
    """A queue is full. Try again later."""


_TYPES: dict[str, type[Error]] = {
    "invalid": Invalid,
    "usage": Invalid,
    "not_found": NotFound,
    "unstable": Unstable,
    "expired": Expired,
    "lost": Lost,
    "unavailable": Unavailable,
    "denied": Denied,
    "mismatch": Mismatch,
    "unsafe": Unsafe,
    "rejected": Rejected,
    "overloaded": Overloaded,
}


def type_of(code: str) -> type[Error]:
    """The exception for one of the library's error codes."""
    return _TYPES.get(code, Error)
