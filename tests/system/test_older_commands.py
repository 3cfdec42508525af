"""A `backup` or `restore` that would leave a part out is refused."""

import time
import tomllib
from pathlib import Path

from harness import Cluster, eventually
from test_backup_earlier_copies import await_expiry, vault
from usage import MakeCluster, save
from wire import MESSAGE, NONE, START, dial, i64, listed, message, sized, some, u8, u32, u64

__all__ = ["vault"]


def test_a_backup_of_0_6_0_gets_no_base_that_lists_rollups(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, tls=True)

    def size_of_base() -> int:
        with dial(cluster, 0, "admin") as line:
            line.send(message("AskChunk", u64(1), u64(0), u64(0), i64(START)))
            chunk = line.wait_for("FileChunk")
        assert chunk
        return [chunk.number("Q") for _ in range(4)][-1]

    eventually(size_of_base)
    cluster("dataset", "set", "live", "--rollup", "100ms", "--retention", "1s", "--yes")
    time.sleep(0.2)
    await_expiry(cluster, save(cluster, "relay"))
    assert size_of_base() == 0


def test_a_restore_of_0_6_0_cannot_begin(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, tls=True)

    def begin_restore(*added_since: bytes) -> bool:
        """It tries each version that the catalogue may have. Returns whether it has begun."""
        set_restoring = u8(7) + sized(u64(1))
        entry = sized(u64(0), listed([set_restoring]), NONE, sized(), listed([]), *added_since)
        for node in cluster.nodes:
            with dial(cluster, node, "admin") as line:
                for version in range(40):
                    ask = sized(u8(17), sized(u64(1), sized(entry), some(u64(version))))
                    request = sized(u64(1000 * len(entry) + version), u8(0), ask)
                    line.send(u8(MESSAGE) + sized(sized(u32(2**32 - 1), u8(4), request)))
                line.send(message("AskStatus"))
                assert line.wait_for("ReplicaStatus", 60)
        return "restore" in cluster("replace", "--after", "never", expect=None).stderr

    assert not begin_restore()
    eventually(lambda: begin_restore(listed([])))


def test_a_backup_has_a_format_that_earlier_releases_refuse(trio: Cluster, vault: Path) -> None:
    trio("backup", "--to", vault)
    name = sized(tomllib.loads(trio.file.read_text())["id"].encode())
    before_name = (vault / "manifest").read_bytes().partition(name)[0]
    assert int.from_bytes(before_name[-2:], "little") > 3
