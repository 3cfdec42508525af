"""An exact, never-changing picture of every sensor at any instant.

    store = freezeframe.connect("cluster.toml")
    frame = store.at("2027-01-04T14:02:07.000350Z", wait="10ms").to_pandas()
"""

from ._native import version as __version__
from .changes import Batch, Changes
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
from .matrix import Matrix
from .notices import DataWarning
from .reads import Picture, Range, Report, Subscription
from .sensors import Channel, Extent, Sensor, SensorList
from .store import Store, connect
from .table import Table
from .writer import Receipt, Writer

__all__ = [
    "Batch", "Changes", "Channel", "DataWarning", "Denied", "Error", "Expired", "Extent", "Invalid",
    "Lost", "Matrix", "Mismatch", "NotFound", "Overloaded", "Picture", "Range", "Receipt",
    "Rejected", "Report", "Sensor", "SensorList", "Store", "Subscription", "Table", "Unavailable",
    "Unsafe", "Unstable", "Writer", "__version__", "connect",
]
