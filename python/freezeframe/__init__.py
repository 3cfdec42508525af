"""An exact, never-changing picture of every sensor at any instant.

    store = freezeframe.connect("cluster.toml")
    frame = store.at("2027-01-04T14:02:07.000350Z", wait="10ms").to_pandas()
"""

from ._native import version as __version__
from .errors import (
    Denied,
    Error,
    Expired,
    Invalid,
    Lost,
    Mismatch,
    NotFound,
    Overloaded,
    Rejected,
    Unavailable,
    Unsafe,
    Unstable,
)
from .reads import Picture, Range
from .store import Store, connect
from .table import Table
from .writer import Receipt, Writer

__all__ = [
    "Denied", "Error", "Expired", "Invalid", "Lost", "Mismatch", "NotFound", "Overloaded",
    "Picture", "Range", "Receipt", "Rejected", "Store", "Table", "Unavailable", "Unsafe",
    "Unstable", "Writer", "__version__", "connect",
]
