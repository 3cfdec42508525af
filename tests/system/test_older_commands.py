"""A client before 0.8.0 is refused wherever it could lose data."""

import tomllib
from pathlib import Path

from harness import Cluster, eventually
from test_backup_earlier_copies import vault
from usage import MakeCluster
from wire import (MESSAGE, NONE, START, append, dial, i64, listed, message, sized, some, u8, u32,
                  u64)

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


def test_an_old_restore_cannot_begin(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, tls=True)

    def begin_restore(withdrawn: bytes) -> bool:
        """It tries each version that the catalogue may have. Returns whether it has begun."""
        set_restoring = u8(7) + sized(u64(1))
        entry = sized(u64(0), listed([set_restoring]), NONE, sized(), listed([]), listed([]))
        for node in cluster.nodes:
            with dial(cluster, node, "admin") as line:
                for version in range(40):
                    change = u8(17) + sized(u64(1), sized(entry), some(u64(version)))
                    ask = sized(change, sized(), NONE, withdrawn)
                    request = sized(u64(1000 * len(withdrawn) + version), u8(0), ask)
                    line.send(u8(MESSAGE) + sized(sized(u32(2**32 - 1), u8(4), request)))
                line.send(message("AskStatus"))
                assert line.wait_for("ReplicaStatus", 60)
        return "restore" in cluster("replace", "--after", "never", expect=None).stderr

    assert not begin_restore(NONE)
    eventually(lambda: begin_restore(some(u8(0))))


def test_a_backup_has_a_format_that_earlier_releases_refuse(trio: Cluster, vault: Path) -> None:
    trio("backup", "--to", vault)
    name = sized(tomllib.loads(trio.file.read_text())["id"].encode())
    before_name = (vault / "manifest").read_bytes().partition(name)[0]
    assert int.from_bytes(before_name[-2:], "little") > 3
