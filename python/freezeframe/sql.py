"""DuckDB, with the table functions that read a cluster."""

from __future__ import annotations

from pathlib import Path
from typing import TYPE_CHECKING

from .errors import Error

if TYPE_CHECKING:
    import duckdb

EXTENSION = Path(__file__).with_name("freezeframe.duckdb_extension")


def open_database(cluster: str) -> duckdb.DuckDBPyConnection:
    import duckdb

    if not EXTENSION.exists():
        raise Error("this package was built without SQL, since npm did not give DuckDB's headers")
    database = duckdb.connect(config={"allow_unsigned_extensions": True})
    database.load_extension(str(EXTENSION))
    database.execute("select * from freezeframe_connect(?)", [cluster]).fetchall()
    return database
