"""Decodes pictures that `watch --format raw` prints, as docs/formats.md gives them."""

import functools
import struct
from collections.abc import Iterator

import numpy as np

from .frames import CHANNELS, ROW, Array, rows_of

COLUMNS_BEFORE_STAMP = 3


def pictures_in(printed: bytes) -> Iterator[Array]:
    """Leaves out a last one that was cut short."""
    at = 0
    while at + 8 <= len(printed):
        size, = struct.unpack_from("<Q", printed, at)
        if (at := at + 8 + size) <= len(printed):
            yield rows_in(printed[at - size:at])


@functools.lru_cache(maxsize=1)
def rows_in(table: bytes) -> Array:
    count, = struct.unpack_from("<I", table)
    if count == 0:
        return np.empty(0, ROW)
    at = 4
    for _ in range(COLUMNS_BEFORE_STAMP):
        at += 9 + count * table[at]
    width, base = struct.unpack_from("<Bq", table, at)
    stamps = np.full(count, base)
    if width:
        stamps += np.frombuffer(table, f"<u{width}", count, at + 9).astype(np.int64)
    # The values end the table. A PMU's begin with its frequency and the rate of its change.
    values = np.dtype([("frequency", "f4"), ("rocof", "f4"), *CHANNELS.descr])
    return rows_of(np.frombuffer(table[-count * values.itemsize:], values), stamps)
