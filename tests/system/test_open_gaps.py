"""The gaps of a stable span never change. What depends on the late log goes by a revision."""

import json
import re
from pathlib import Path

from harness import Cluster
from test_changed_bundles import edit, write_manifest
from usage import record, rows, save, verdict


def test_a_late_record_adds_no_gap_to_a_stable_span(trio: Cluster) -> None:
    trio("sensors", "pmu", "--add", "v", "--rate", 10)
    span = "@1", save(trio, "pmu")
    before = rows(trio, "gaps", *span)
    verdict(trio, record("pmu", time="2020-01-01T00:00:00Z"), "--wait", "60s")
    assert rows(trio, "gaps", *span) == before
    assert "late records, which --with-late shows: pmu" in trio("gaps", *span).stderr


def test_gaps_and_bundles_are_the_same_at_one_revision(trio: Cluster, tmp_path: Path) -> None:
    def send_late(time: str) -> None:
        assert verdict(trio, record("pmu", time=time), "--wait", "60s") == "late"

    def answers(name: str, *view: str) -> tuple[str, str]:
        trio("export", *span, *view, "--bundle", tmp_path / name, "--wait", "60s")
        return (trio("gaps", *span, *view, "--json", "--wait", "60s").stdout,
                (tmp_path / name / "SHA256SUMS").read_text())

    trio("sensors", "pmu", "--add", "v", "--rate", 1000)
    save(trio, "pmu")
    span = "@1", save(trio, "pmu")
    send_late("2020-01-01T00:00:00Z")
    told = trio("gaps", *span, "--with-late", "--wait", "60s").stderr
    revision = "--revision", re.findall(r"at revision (\S+)", told)[0]
    final, revised = answers("final"), answers("revised", *revision)
    assert [list(json.loads(line)) for line in final[0].splitlines()] == [["sensor", "from", "to"]]
    assert [json.loads(line)["late_records"] for line in revised[0].splitlines()] == [1, 0]

    send_late("2019-01-01T00:00:00Z")
    assert (answers("final-again"), answers("revised-again", *revision)) == (final, revised)
    first = rows(trio, "gaps", *span, "--with-late")[0]
    assert (first["from"][:4], first["late_records"]) == ("2018", 2)
    for name in "final", "revised":
        trio("verify", "--bundle", tmp_path / name, "--wait", "60s")

    edit(tmp_path / "revised" / "gaps.jsonl", lambda old: old.replace(":1}", ":0}"))
    write_manifest(tmp_path / "revised")
    trio("verify", "--bundle", tmp_path / "revised", "--wait", "60s", expect=7)
