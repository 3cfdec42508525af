"""A client before 0.8.0 is refused wherever it could lose data."""

import tomllib
from pathlib import Path

from harness import Cluster, eventually
from test_backup_earlier_copies import vault
from usage import MakeCluster
from wire import START, append, dial, i64, message, sized, u8, u64

__all__ = ["vault"]


def test_an_old_writer_is_told_to_upgrade(make_cluster: MakeCluster) -> None:
    with dial(make_cluster(groups=1, tls=True), 0, "admin") as line:
        line.send(append(1, 1, START, b"", outdated=True))
        refused = line.wait_for("Refused")
    assert refused and b"before 0.8.0" in refused.data


def test_an_old_backup_gets_no_base(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, tls=True)

    def size_of_base(knows_held_rollups: bool) -> int:
        with dial(cluster, 0, "admin") as line:
            line.send(message("AskChunk", u64(1), u64(0), u64(0), i64(START), u8(0), u8(0), sized(),
                              u8(1), u8(knows_held_rollups)))
            chunk = line.wait_for("FileChunk")
        assert chunk
        return [chunk.number("Q") for _ in range(4)][-1]

    eventually(lambda: size_of_base(True))
    assert size_of_base(False) == 0


def test_a_backup_has_a_format_that_earlier_releases_refuse(trio: Cluster, vault: Path) -> None:
    trio("backup", "--to", vault)
    name = sized(tomllib.loads(trio.file.read_text())["id"].encode())
    before_name = (vault / "manifest").read_bytes().partition(name)[0]
    assert int.from_bytes(before_name[-2:], "little") > 3
