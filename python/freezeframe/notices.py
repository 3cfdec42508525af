"""Warnings of what an answer leaves out, and of values in it that may be wrong."""

from __future__ import annotations

import inspect
import warnings
from collections.abc import Iterable


class DataWarning(UserWarning):
    """An answer has gaps, lacks late records, or has values that may be wrong."""


def warn_of(notices: Iterable[str]) -> None:
    """Each is laid at the caller's line, however deep in this package it was found."""
    for notice in filter(None, notices):
        level, frame = 1, inspect.currentframe()
        while frame is not None and frame.f_globals.get("__package__") == __package__:
            level, frame = level + 1, frame.f_back
        warnings.warn(notice, DataWarning, stacklevel=level)
