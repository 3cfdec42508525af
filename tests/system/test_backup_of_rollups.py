"""An earlier copy keeps the rollups that the cluster has since let go."""

from pathlib import Path

from harness import Cluster, eventually
from usage import EXPIRED, SECOND, digests, loaded, nanos, now, sleep_until

INDEX_SPAN = 16 * 60 * SECOND // 200  # Sixteen leaves, of 60 steps each.


def test_those_of_a_held_span_stay_when_their_index_is_partly_expired(
        trio: Cluster, tmp_path: Path) -> None:
    trio("dataset", "set", "live", "--retention", "2s", "--rollup", "5ms", "--rollup-retention",
         "12s", "--yes")
    loaded(trio, sensors=2, rate=100)
    start = (nanos(now(1)) // INDEX_SPAN + 1) * INDEX_SPAN
    end = start + INDEX_SPAN + SECOND
    trio("hold", "add", f"@{start}", f"@{end}", "--why", "a storm")

    sleep_until(f"@{start + 10 * SECOND}")
    [first] = trio.json("backup", "--to", tmp_path / "vault", "--json")["datasets"]
    sleep_until(f"@{start + 14 * SECOND}")
    eventually(lambda: digests(trio, first["at"]) == [EXPIRED] * 3)
    trio("backup", "--to", tmp_path / "vault")
    trio("restore", "--from", tmp_path / "vault", "--dataset", "live", "--copy", 1, "--as", "past")
