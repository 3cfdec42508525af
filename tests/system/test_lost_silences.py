"""A silence that release 0.6.0 has lost is neither guessed at nor vouched for.

old_data/make_silences.py wrote each cluster, and exported its bundle before the loss.
"""

import json
from pathlib import Path
from typing import Any

from harness import Cluster
from old_clusters import OLD_DATA, unpacked
from usage import rows


def verify(cluster: Cluster) -> Any:
    return cluster.json("verify", "--bundle", cluster.dir / "bundle", "--json", "--cluster",
                        cluster.file, "--wait", "60s")


def test_a_silence_that_the_store_has_forgotten_is_not_vouched_for(tmp_path: Path) -> None:
    with unpacked(OLD_DATA / "silence-forgotten-0.6.0.tar.xz", tmp_path) as old:
        report = verify(old)
    assert report["store_checked"] and report["gaps_unconfirmed"] > 0


def test_gaps_are_refused_where_the_end_of_a_silence_has_expired(tmp_path: Path) -> None:
    """The relay went on reporting past the hold, so the gap that is left to infer is false."""
    with unpacked(OLD_DATA / "silence-expired-0.6.0.tar.xz", tmp_path) as old:
        head = json.loads((old.dir / "bundle" / "bundle.json").read_text())
        span = head["from"], head["to"]
        assert "no longer known" in old("gaps", *span, "--wait", "60s", expect=4).stderr
        assert [gap["sensor"] for gap in rows(old, "gaps", *span, "--sensors", "pmu")] == ["pmu"]
        assert len(rows(old, "range", *span, "--sensors", "relay")) == 4
        assert verify(old)["store_checked"]
