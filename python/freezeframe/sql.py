"""DuckDB, with the table functions that read a cluster."""

from __future__ import annotations

import datetime
from collections.abc import Mapping
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from .errors import Error

if TYPE_CHECKING:
    import duckdb

EXTENSION = Path(__file__).with_name("freezeframe.duckdb_extension")


def open_database(
    cluster: str, zone: str, with_late: bool, warns: bool
) -> duckdb.DuckDBPyConnection:
    import duckdb

    if not EXTENSION.exists():
        raise Error("this package was built without SQL, since npm did not give DuckDB's headers")
    database = duckdb.connect(config={"allow_unsigned_extensions": True})
    database.load_extension(str(EXTENSION))
    database.execute("from freezeframe_connect(?, tz := ?, with_late := ?, warn := ?)",
                     [cluster, zone or None, with_late, warns]).fetchall()
    return database


def with_exact_instants(parameters: object) -> object:
    """The parameters of a query, with each instant in a form that DuckDB leaves as it is."""
    if isinstance(parameters, Mapping):
        return {name: with_exact_instants(value) for name, value in parameters.items()}
    if isinstance(parameters, (list, tuple)):
        return [with_exact_instants(value) for value in parameters]
    # DuckDB would cut a pandas.Timestamp to microseconds. As text it keeps its zone too.
    if isinstance(parameters, datetime.datetime) and getattr(parameters, "nanosecond", 0) > 0:
        return parameters.isoformat()
    # It is in UTC, whatever the store's zone. DuckDB binds one in nanoseconds as a whole number.
    if isinstance(parameters, np.datetime64) and parameters.dtype != "M8[ns]":
        import duckdb

        return duckdb.TimestampNanosecondValue(None if np.isnat(parameters) else str(
            np.datetime_as_string(parameters, unit="us")))
    return parameters
