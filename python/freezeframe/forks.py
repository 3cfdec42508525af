"""A forked child has none of its parent's threads, so it cannot use what they served."""

from __future__ import annotations

import ctypes
import os
import weakref
from collections.abc import Callable
from typing import Any, Generic, TypeVar, cast

from .errors import Invalid

_T = TypeVar("_T")


class OfThisProcess(Generic[_T]):
    """In a child it is made again by `remake`; without that, using it is an error."""

    def __init__(self, made: _T, remake: Callable[[], _T] | None = None) -> None:
        self._made: _T | None = made
        self._remake = remake
        _all.add(self)

    def get(self) -> _T:
        if self._made is None:
            if self._remake is None:
                raise Invalid("a writer or a subscription cannot be used after a fork; open "
                              "another in this process")
            self._made = self._remake()
        return self._made

    @property
    def inherited(self) -> bool:
        return self._made is None

    def abandon(self) -> None:
        """It is never destroyed, since that would wait for its threads."""
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(self._made))
        self._made = None


class FoundOnce(Generic[_T]):
    """As `functools.cached_property`, whose lock a child may inherit while a thread holds it."""

    def __init__(self, find: Callable[[Any], _T]) -> None:
        self._find = find
        self.__doc__ = find.__doc__

    def __get__(self, owner: object, kind: object = None) -> _T:
        if owner is None:
            return cast(_T, self)
        found = vars(owner)[self._find.__name__] = self._find(owner)
        return found


_all: weakref.WeakSet[OfThisProcess[Any]] = weakref.WeakSet()


def _abandon_all() -> None:
    for each in _all:
        each.abandon()


os.register_at_fork(after_in_child=_abandon_all)
