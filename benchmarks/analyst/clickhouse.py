"""ClickHouse in this process, through the C interface of chDB's library."""

import ctypes
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pyarrow

from data_sets import CHANNELS, Columns, DataSet
from stores import SqlStore, cores

POINTER, TEXT = ctypes.c_void_p, ctypes.c_char_p
CALLS: dict[str, tuple[Any, list[Any]]] = {
    "connect": (ctypes.POINTER(POINTER), [ctypes.c_int, POINTER]),
    "close_conn": (None, [POINTER]),
    "query": (POINTER, [POINTER, TEXT, TEXT]),
    "query_arrow": (POINTER, [POINTER, TEXT, POINTER, POINTER]),
    "stream_query_arrow": (POINTER, [POINTER, TEXT, POINTER]),
    "stream_fetch_arrow": (ctypes.c_int, [POINTER, POINTER, POINTER]),
    "result_error": (TEXT, [POINTER]),
    "destroy_query_result": (None, [POINTER]),
}
ARROW_STREAM_SIZE = 40
NO_REPORTS = ("<clickhouse><send_crash_reports><enabled>false</enabled></send_crash_reports>"
              "</clickhouse>")
ROWS_IN_AN_INSERT = 20_000_000


class ClickHouse(SqlStore):
    DIVIDE = "intDiv({}, {})"
    AT_GREATEST = "argMax"

    def __init__(self, data: DataSet, folder: Path, library: Path) -> None:
        super().__init__(data, folder)
        self._library = ctypes.CDLL(str(library))
        for name, (result, arguments) in CALLS.items():
            call = getattr(self._library, f"chdb_{name}")
            call.restype, call.argtypes = result, arguments
        folder.mkdir(exist_ok=True)
        (folder / "config.xml").write_text(NO_REPORTS)
        words = [b"clickhouse", f"--path={folder / 'data'}".encode(),
                 f"--config-file={folder / 'config.xml'}".encode()]
        self._handle = self._library.chdb_connect(len(words), (TEXT * len(words))(*words))
        self._connection = self._handle[0]
        # The cache of conditions would remember each read's granules from its first run.
        self._do(f"SET max_threads = {cores()}, max_insert_threads = {cores()}, "
                 "use_query_condition_cache = 0, max_memory_usage = 10000000000")

    def close(self) -> None:
        self._library.chdb_close_conn(self._handle)

    def load(self, columns: Columns) -> None:
        file = self.folder / "source.arrow"
        source = self._source(columns)
        for table in self.layouts:
            codec = "CODEC(Delta, LZ4)" if table == "by_sensor" else ""
            channels = ", ".join(f"{name} Float32 {codec}" for name in CHANNELS)
            self._do(f"CREATE TABLE {table} (rate UInt16, sensor UInt32, "
                     f"time Int64 CODEC(Delta, LZ4), {channels}, "
                     "INDEX low v TYPE minmax GRANULARITY 1) "
                     f"ENGINE = MergeTree ORDER BY ({self.ORDERS[table]}) "
                     "SETTINGS old_parts_lifetime = 1, fsync_after_insert = 1, "
                     "index_granularity = 2048, min_compress_block_size = 16384")
            for first in range(0, len(source), ROWS_IN_AN_INSERT):
                with pyarrow.ipc.new_file(file, source.schema) as writer:
                    writer.write_table(source.slice(first, ROWS_IN_AN_INSERT), 1 << 20)
                with self.loading(table):
                    self._do(f"INSERT INTO {table} SELECT * FROM file('{file}', Arrow)")
            with self.loading(table):
                self._do(f"OPTIMIZE TABLE {table} FINAL")
            # This frees the parts that were merged.
            self._do(f"DETACH TABLE {table} SYNC")
            self._do(f"ATTACH TABLE {table}")
        file.unlink()

    def _finish(self, result: int) -> None:
        error = self._library.chdb_result_error(result)
        self._library.chdb_destroy_query_result(result)
        if error:
            raise RuntimeError(error.decode())

    def _do(self, sql: str) -> None:
        self._finish(self._library.chdb_query(self._connection, sql.encode(), b"TSV"))

    @staticmethod
    def _table_in(stream: Any) -> pyarrow.Table:
        return pyarrow.RecordBatchReader._import_from_c(ctypes.addressof(stream)).read_all()

    def _ask(self, sql: str) -> pyarrow.Table:
        stream = ctypes.create_string_buffer(ARROW_STREAM_SIZE)
        self._finish(self._library.chdb_query_arrow(self._connection, sql.encode(), stream, None))
        return self._table_in(stream)

    def _stream(self, sql: str) -> Iterator[pyarrow.Table]:
        result = self._library.chdb_stream_query_arrow(self._connection, sql.encode(), None)
        stream = ctypes.create_string_buffer(ARROW_STREAM_SIZE)
        while (self._library.chdb_stream_fetch_arrow(self._connection, result, stream) == 0
               and len(table := self._table_in(stream)) > 0):
            yield table
        self._finish(result)
