"""No later rename, sensor or change of class alters what an expression or an alias has read."""

import pytest

from harness import Cluster
from triggering import add, await_firings, pulse
from usage import now, picture, record, rows, save, sleep_until, write

DIFFERENCE = "--sensors", "bus", "--derive", 'd = v - of("ref", v)'


def test_all_parts_of_a_span_refer_to_one_sensor(trio: Cluster) -> None:
    start = write(trio, record("ref", 1), record("spare", 2))[1]["stamp"]
    sleep_until(save(trio, "bus", 100), 0.3)
    trio("sensors", "ref", "--rename", "old")
    trio("sensors", "spare", "--rename", "ref")
    end = now(0.2)
    pictures = rows(trio, "range", start, end, "--every", "100ms", *DIFFERENCE)
    assert {each["values"]["d"] for one in pictures for each in one["records"]} == {98}


def test_a_bundle_with_current_names_outlasts_the_rename_of_its_reference(trio: Cluster) -> None:
    start, bundle = now(), trio.dir / "evidence"
    write(trio, record("ref", 1), record("bus", 100), {"sensor": "odd", "values": {"v": 1, "d": 1}})
    trio("export", start, now(), *DIFFERENCE, "--current-names", "--bundle", bundle,
         "--wait", "60s")
    for old, new in ("ref", "north"), ("bus", "ref"), ("odd", "bus"):
        trio("sensors", old, "--rename", new)
        trio("verify", "--bundle", bundle, "--cluster", trio.file, "--wait", "60s")


@pytest.mark.parametrize("asked", [("--derive", "p = v * i"), ("--alias", "p=v")])
def test_a_later_sensor_spoils_no_earlier_read(trio: Cluster, asked: tuple[str, str]) -> None:
    start, bundle = now(), trio.dir / "evidence"
    write(trio, {"sensor": "bay", "values": {"v": 230, "i": 2}})
    end = now()

    def answers() -> object:
        return (rows(trio, "range", start, end, *asked), picture(trio, end, *asked),
                rows(trio, "summary", start, end, *asked),
                rows(trio, "events", start, end, "--where", "p > 1", *asked),
                rows(trio, "events", start, end, "--where", "v*i > 1"))

    before = answers()
    trio("export", start, end, *asked, "--bundle", bundle, "--wait", "60s")
    write(trio, {"sensor": "meter", "values": {"v": 230, "i": 1, "p": 230, "v_to_i": 0}})
    assert answers() == before
    trio("verify", "--bundle", bundle, "--cluster", trio.file, "--wait", "60s")
    assert "'meter'" in trio("range", start, now(), *asked, "--wait", "60s", expect=2).stderr


def test_a_class_is_not_read_by_half_of_a_references_records(trio: Cluster) -> None:
    def differences(*span: str) -> list[float]:
        return [each["values"]["d"]
                for each in rows(trio, "range", *span, *DIFFERENCE, "--class", "default")]

    trio("dataset", "set", "live", "--class", "remote", "--lateness", "50ms")
    start = now()
    save(trio, "ref", 1)
    at_home = save(trio, "bus", 100)
    trio("sensors", "ref", "--move-to-class", "remote")
    away = now(), save(trio, "bus", 100)
    for read in ("range", *DIFFERENCE), ("events", "--where", 'v - of("ref", v) > 98'):
        assert "add --class remote" in trio(*read, *away, "--class", "default", "--wait", "60s",
                                            expect=2).stderr
    assert differences(*away, "--class", "remote") == [99]
    save(trio, "ref", 2)
    assert differences(start, at_home) == [99]
    trio("sensors", "ref", "--move-to-class", "default")
    assert differences(now(), save(trio, "bus", 100)) == [98]
    sleep_until(save(trio, "ref", 3), 0.01)
    assert differences(now(), save(trio, "bus", 100)) == [97]


def test_a_trigger_of_one_class_follows_its_reference_to_another(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--class", "remote", "--lateness", "50ms")
    write(trio, record("a", 0), record("ref", 50))
    add(trio, "v - of('ref', v) > 5", "0s", "0s", "--sensors", "a", "--class", "default")
    trio("sensors", "ref", "--move-to-class", "remote")
    sleep_until(now(0.5))
    silent = write(trio, record("a", 99), record("a", 0))[0]["stamp"]
    save(trio, "ref", 1)
    await_firings(trio, [silent, pulse(trio)])
