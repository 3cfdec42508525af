"""The commands of docs/fault-report.md run on a real cluster, and give what the page says."""

import csv
import json
import re
from pathlib import Path

from comtrade import Record
from harness import ROOT
from test_docs import run_page


def test_the_late_records_name_the_right_substation(tmp_path: Path) -> None:
    done = run_page(ROOT / "docs" / "fault-report.md", tmp_path)
    assert done.returncode == 0, done.stdout[-4000:]
    steps = re.split(r"(?m)^fault-report\.md:\d+: \$ ", done.stdout)

    def outputs_of(command: str) -> list[str]:
        return [step.partition("\n")[2] for step in steps if command in step.partition("\n")[0]]

    def first_to_see_it(events: str) -> list[str]:
        return re.findall(r"(?m)^(\w+)/relay .* true ", events)

    final, with_late = outputs_of("freezeframe events")
    assert first_to_see_it(final) == ["birch", "alder"] and "1 sensor had gaps" in final
    assert first_to_see_it(with_late) == ["cedar", "birch", "alder"]

    # The page itself compares the bytes of the two pictures.
    before, after = outputs_of("freezeframe at")
    assert before == "1 sensor had gaps, which `gaps` lists: cedar/relay\n"
    assert "late records, which --with-late shows: cedar/relay" in after
    picture = json.loads((tmp_path / "picture.json").read_text())["records"]
    assert [(row["state"], row["values"]["current"]) for row in picture] == [
        ("ok", 0.6), ("ok", 0.6), ("stale", 0.6)]
    assert [re.findall(r"(?m)^(\w+)/relay +\S+ +\S+ +(\S+)", gaps)
            for gaps in outputs_of("freezeframe gaps")] == [[("cedar", "1.51")], [("cedar", "151")]]

    with_cluster, alone = outputs_of("freezeframe verify")
    assert "The store has the same records" in with_cluster
    assert "the key given" in alone and "no cluster is given" in alone
    evidence = tmp_path / "evidence"
    with open(evidence / "records.csv") as records:
        first = next(row for row in csv.DictReader(records) if float(row["current"]) > 2)
    assert (first["sensor"], first["flags"]) == ("cedar/relay", "late")
    assert Record(evidence / "comtrade" / "cedar_relay.cfg").values["current"][98:100] == [0.6, 12]
