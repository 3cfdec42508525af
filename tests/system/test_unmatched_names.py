"""Only the opening of a read refuses a name that matches nothing. No later step skips a record."""

import json
from typing import Any

import pytest
from harness import Cluster, eventually
from usage import now, rows, write


def report(sensor: str, **values: object) -> dict[str, Any]:
    return {"sensor": sensor, "values": values}


def fed(cluster: Cluster, *args: object) -> list[Any]:
    return [each for each in rows(cluster, "changes", *args) if "cursor" not in each]


SELECTIONS = [("--channels", "hertz", "--channels", "tripped"),
              ("--alias", "trip=tripped", "--channels", "hertz", "--channels", "trip")]


def test_partitions_that_lack_a_channel_give_their_records(trio: Cluster) -> None:
    start = now()
    write(trio, *(report(f"pmu-{n}", hertz=n) for n in range(4)), report("relay", tripped=True))
    end = now()
    for selection in SELECTIONS:
        given = [each["sensor"] for part in range(7) for each in fed(
            trio, "--from", start, "--to", end, *selection, "--partition", f"{part}/7")]
        assert sorted(given) == ["pmu-0", "pmu-1", "pmu-2", "pmu-3", "relay"]
    trio("changes", "--from", start, "--channels", "hertz", "--channels", "misspelt", expect=1)


@pytest.mark.parametrize("selection", SELECTIONS)
def test_streams_go_on_while_a_channel_has_no_sensor(trio: Cluster,
                                                     selection: tuple[str, ...]) -> None:
    trio("sensors", "pmu", "--add", "hertz", "--tag", "site=north")
    trio("sensors", "relay", "--add", "tripped")
    start, read = now(), ("--tag", "site=north", *selection)
    for turn, site in enumerate(["workshop", "north", "workshop", "north"]):
        trio("sensors", "relay", "--add", "tripped", "--tag", f"site={site}")
        eventually(lambda: trio("at", "now", "--tag", f"site={site}", "--sensors", "relay",
                                expect=None).returncode == 0)
        write(trio, report("pmu", hertz=-1 - turn), report("pmu", hertz=1 + turn))
        before = now()
        trio("at", before, "--wait", "60s")
        [late] = write(trio, {**report("pmu", hertz=100 + turn), "time": before})
        assert late["status"] == "late"
        eventually(lambda: len(fed(trio, "--from", start, "--sensors", "pmu", "--with-late"))
                   == 3 * (turn + 1))
    values = [-1, 1, -2, 2, -3, 3, -4, 4]
    assert [each["values"]["hertz"] for each in fed(trio, "--from", start, *read)] == values
    assert sorted(each["values"]["hertz"] for each in fed(
        trio, "--from", start, *read, "--with-late")) == sorted([*values, 100, 101, 102, 103])

    events = trio.spawn("events", start, "--follow", *read, "--where", "hertz > 0", "--json")
    assert events.stdout
    for value in values[1:]:
        assert json.loads(events.stdout.readline())["value"] == value


def test_a_matrix_has_no_column_for_a_sensor_with_no_record(trio: Cluster) -> None:
    trio("sensors", "planned", "--add", "tripped")
    write(trio, report("pmu", hertz=50))
    [row] = rows(trio, "range", "now-1s", "now", "--rate", 1, *SELECTIONS[0])
    assert list(row) == ["time", "pmu"]
