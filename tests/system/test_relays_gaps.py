"""A relay has a gap for as long as no gateway listens, however the last one ended."""

import re
import shutil
import time
from collections.abc import Callable, Container
from pathlib import Path
from typing import Any

import pytest
from harness import PATIENCE_S, Cluster, eventually
from nodes import paused
from site_gateway import Gateway
from substation import Publisher, breaker, goose, write_capture
from test_substation import STATES, bus
from usage import SECOND, Script, archived, nanos, now, picture, place, rows

__all__ = ["bus"]

START = 1_700_000_000 * SECOND


@pytest.mark.parametrize("standby", [False, True])
@pytest.mark.parametrize("end", ["clean stop", "power cut"])
def test_a_relay_has_a_gap_while_its_gateway_is_away(isolated: Cluster, bus: Publisher, end: str,
                                                     standby: bool) -> None:
    frame = goose(time.time_ns(), 1, breaker(True), 2000)
    bus.report = lambda count: [frame] * (count % 400 == 0)
    settings = 'slot = "site"\nstandby = true\n' * standby + STATES
    gateway = Gateway(isolated, settings)
    eventually(lambda: picture(isolated, "now"))
    if end == "clean stop":
        gateway.stop()
    else:
        for node in range(3):
            isolated.kill(node)
        gateway.kill()
    time.sleep(0.5)
    away = time.time_ns()
    time.sleep(3)
    isolated.up()
    Gateway(isolated, settings)
    back = time.time_ns()
    eventually(lambda: not rows(isolated, "gaps", "now-1ms", "now"))
    assert any(nanos(gap["from"]) < away < nanos(gap["to"])
               for gap in rows(isolated, "gaps", "@1", f"@{back}"))


def assert_none_while_it_listens(trial: Callable[[], tuple[Gateway, list[Any]]]) -> None:
    """A gateway that a busy machine starves for its grace leaves a true gap. Such a trial shows
    nothing, so another is made."""
    for _ in range(5):
        gateway, gaps = trial()
        if not gaps:
            return
        gateway.stop()
        assert "stream_closed" in gateway.log(), gaps
    pytest.fail("the gateway lost its stream in every trial")


def start_listening(cluster: Cluster, settings: str) -> Gateway:
    gateway = Gateway(cluster, settings)
    eventually(lambda: picture(cluster, "now") and not rows(cluster, "gaps", "now-1ms", "now"))
    return gateway


def test_a_gateway_that_comes_back_with_no_spool_leaves_no_gap_while_it_listens(
        isolated: Cluster, bus: Publisher) -> None:
    """It has no copy of the catalogue either, so it can only listen until the nodes are back."""
    frame = goose(time.time_ns(), 1, breaker(True), 60_000)
    bus.report = lambda count: [frame] * (count % 400 == 0)
    settings = 'slot = "site"\n' + STATES

    def come_back() -> tuple[Gateway, list[Any]]:
        gateway = start_listening(isolated, settings)
        for node in range(3):
            isolated.kill(node)
        gateway.kill()
        away = time.time_ns()
        shutil.rmtree(gateway.folder)
        time.sleep(3)
        gateway = Gateway(isolated, settings, wait=False)
        eventually(lambda: "spool_begun" in gateway.log())
        listening = time.time_ns()
        time.sleep(4)
        isolated.up()
        gateway.wait_until_ready()
        eventually(lambda: not rows(isolated, "gaps", "now-1ms", "now"))
        gaps = rows(isolated, "gaps", f"@{away}", "now")
        assert gaps and nanos(gaps[0]["from"]) == away
        return gateway, [gap for gap in gaps if nanos(gap["to"]) >= listening]

    assert_none_while_it_listens(come_back)


def test_a_change_of_class_does_not_end_the_gap(isolated: Cluster, bus: Publisher) -> None:
    isolated("dataset", "set", "live", "--class", "slow", "--lateness", "500ms")
    frame = goose(time.time_ns(), 1, breaker(True), 60_000)
    bus.report = lambda count: [frame] * (count % 400 == 0)
    gateway = Gateway(isolated, STATES)
    eventually(lambda: picture(isolated, "now"))
    gateway.stop()
    isolated("sensors", "*", "--move-to-class", "slow")
    eventually(lambda: rows(isolated, "gaps", now(1), now(1.1)))
    eventually(lambda: "is away" in isolated("status").stdout)


def test_a_gap_outlasts_a_change_of_class_out_of_a_slow_group(cluster: Cluster) -> None:
    names = ["door", "relay"]
    cluster("dataset", "set", "live", "--class", "slow", "--lateness", "500ms")
    for name in names:
        place(cluster, name, 1)

    def leave_silent(name: str) -> bool:
        (script := Script(cluster)).save(name)
        script.process.kill()
        return bool(rows(cluster, "gaps", now(0.5), now(0.6), "--sensors", name))

    for name in names:
        eventually(lambda: leave_silent(name))
        command = cluster.spawn("sensors", name, "--move-to-class", "slow")
        for _ in range(6):
            if command.poll() is not None:
                break
            with paused(cluster, 3, 4, 5):
                time.sleep(0.7)
            time.sleep(0.03)
        command.wait(PATIENCE_S)
    cluster("sensors", *names, "--move-to-class", "slow")  # It returns once the moves are made.
    gaps = rows(cluster, "gaps", now(2), now(2.1))
    assert sorted({gap["sensor"] for gap in gaps}) == names


def test_a_move_to_a_quicker_class_leaves_no_gap(isolated: Cluster, bus: Publisher) -> None:
    isolated("dataset", "set", "live", "--class", "slow", "--lateness", "5s")
    frame = goose(time.time_ns(), 1, breaker(True), 60_000)
    bus.report = lambda count: [frame] * (count % 400 == 0)

    def move_there_and_back() -> tuple[Gateway, list[Any]]:
        gateway = start_listening(isolated, STATES)
        isolated("sensors", "*", "--move-to-class", "slow")
        isolated("at", start := now(), "--wait", "60s")
        isolated("sensors", "*", "--move-to-class", "default")
        return gateway, rows(isolated, "gaps", start, "now")

    assert_none_while_it_listens(move_there_and_back)


def capture(cluster: Cluster, seconds: range, heard: Container[int], other: int = 2) -> Path:
    """The first relay is `heard` in some seconds, and the `other` in all."""
    return write_capture(cluster.dir / f"{seconds.start}.pcap", [
        (START + n * SECOND, goose(START, 1, breaker(sender == 1), 2000, sender=sender))
        for n in seconds for sender in (1, other) if sender == other or n in heard])


def relays_named(cluster: Cluster, *arguments: object) -> set[str]:
    """Those that an import says may have fallen silent."""
    notes = cluster.json("import", *arguments, "--json")["notes"]
    return {name for note in notes if "fell silent" in note
            for name in re.findall("'([^']+)'", note)}


def silent_at(cluster: Cluster) -> list[float]:
    return [(nanos(each["stamp"]) - START) / SECOND for each in archived(cluster, "a")
            if "bad_data" in each["flags"]]


@pytest.mark.parametrize("parts", [
    [(0, 29), (29, 30)], [(0, 10), (10, 30)], [(10, 30), (0, 10)], [(0, 5), (5, 10), (10, 30)]],
    ids=str)
@pytest.mark.parametrize("heard", [range(10), [*range(10), *range(20, 30)]], ids=["gone", "back"])
def test_a_relay_that_falls_silent_in_a_capture_of_parts_is_bad(
        trio: Cluster, parts: list[tuple[int, int]], heard: Container[int]) -> None:
    files = [capture(trio, range(*part), heard) for part in parts]
    trio("import", *files, "--dataset", "a", "--keep-open")
    trio("import", *files, "--dataset", "a")
    assert silent_at(trio) == [11]


def test_a_capture_of_another_network_shows_no_relay_to_be_silent(trio: Cluster) -> None:
    assert len(relays_named(trio, capture(trio, range(10), range(10)),
                            capture(trio, range(10, 30), [], other=3), "--dataset", "a")) == 2
    assert not silent_at(trio)


def test_a_relay_that_falls_silent_between_two_imports_is_named(trio: Cluster) -> None:
    trio("import", capture(trio, range(10), range(10)), "--dataset", "a", "--keep-open")
    assert relays_named(trio, capture(trio, range(10, 30), []), "--dataset", "a") == {
        "P1CTRL/LLN0$GO$Trip"}


@pytest.mark.parametrize("backwards", [False, True])
@pytest.mark.parametrize("heard, other, count", [
    (range(10), 2, 1), ([*range(10), *range(20, 30)], 2, 1), (range(30), 2, 0), (range(10), 3, 0)],
    ids=["silent", "returns", "sound", "another network"])
def test_its_last_state_is_in_doubt(trio: Cluster, backwards: bool, heard: Container[int],
                                    other: int, count: int) -> None:
    # Each relay begins the later part with a change, or the parts could not come backwards.
    changed = {1: next((n for n in range(10, 30) if n in heard), 0), other: 10}
    later = write_capture(trio.dir / "later.pcap", [
        (START + n * SECOND, goose(START + at * SECOND, 2, breaker(False), 2000, sender=sender))
        for n in range(10, 30) for sender, at in changed.items() if sender == other or n in heard])
    parts = [capture(trio, range(10), heard), later]
    trio("import", parts[backwards], "--dataset", "a", "--keep-open")
    trio("import", parts[not backwards], "--dataset", "a")
    notice = trio("at", f"@{START + 15 * SECOND}", "--dataset", "a").stderr
    assert notice.count("1 sensor may have wrong values") == notice.count("P1CTRL") == count
    assert notice.count("may have wrong values") == count


def test_a_relay_that_a_later_part_in_the_archive_lacks_is_named(trio: Cluster) -> None:
    trio("import", capture(trio, range(10, 30), [], other=3), "--dataset", "a", "--keep-open")
    named = relays_named(trio, capture(trio, range(10), range(10)), "--dataset", "a")
    assert named == {each["sensor"] for each in archived(trio, "a")} and len(named) == 3


def test_a_relay_that_both_imports_have_is_not_named(trio: Cluster) -> None:
    for part in range(10), range(10, 30):
        assert not relays_named(trio, capture(trio, part, part), "--dataset", "a", "--keep-open")
