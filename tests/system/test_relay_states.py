"""Pictures have the state that a relay's gateway hears, and none that it has not heard."""

import contextlib
import subprocess
import time
from collections.abc import Iterator

import pytest
from gateways import sensors
from harness import Cluster, eventually
from site_gateway import Gateway, final_records, late_log
from substation import Publisher, breaker, goose
from test_substation import STATES, bus, send_for
from test_substation_meaning import states
from usage import now, picture

__all__ = ["bus"]
PAIRED = 'slot = "bay"\nstandby = true\n'


@pytest.fixture
def other(bus: Publisher) -> Iterator[Publisher]:
    """A second network, which is heard on the interface `other`."""
    for command in ("add second type veth peer name other", "set second up", "set other up"):
        subprocess.run(["ip", "link", *command.split()], check=True)
    with contextlib.closing(Publisher("second")) as publisher:
        yield publisher


def repeat(frame: bytes, *networks: Publisher) -> None:
    for network in networks:
        network.report = lambda count: [frame] * (count % 400 == 0)


def good_states(cluster: Cluster) -> list[int]:
    return states([each for each in picture(cluster, "now")
                   if "bad_data" not in each["flags"]])


def start_pair(cluster: Cluster) -> tuple[Gateway, Gateway]:
    writer = Gateway(cluster, PAIRED + STATES, "writer")
    eventually(lambda: good_states(cluster) == [1])
    standby = Gateway(cluster, PAIRED + STATES.replace("tap", "other"), "standby")
    eventually(lambda: "standing_by" in standby.log() or "stream_opened" in standby.log())
    return writer, standby


def test_a_standby_repeats_no_state_that_it_has_ceased_to_hear(isolated: Cluster, bus: Publisher,
                                                               other: Publisher) -> None:
    repeat(goose(0, 1, breaker(False)), bus, other)
    writer, standby = start_pair(isolated)
    eventually(lambda: late_log(isolated) or "stream_opened" in standby.log())
    other.report = None
    send_for(bus, 0.5)
    repeat(goose(time.time_ns(), 2, breaker(True)), bus)
    eventually(lambda: 2 in states(final_records(isolated, "--with-late")))
    writer.stop()
    isolated("at", now(1.5), "--wait", "60s")
    found = states(final_records(isolated, "--with-late"))
    assert found == sorted(found)


def test_a_takeover_ends_a_silence_that_only_the_writer_had(isolated: Cluster, bus: Publisher,
                                                            other: Publisher) -> None:
    repeat(goose(0, 1, breaker(False), 2000), bus, other)
    writer, _ = start_pair(isolated)
    bus.report = None
    eventually(lambda: any("bad_data" in each["flags"]
                           for each in final_records(isolated, "--with-late")))
    writer.kill()
    eventually(lambda: good_states(isolated) == [1], 20)


def test_a_new_name_and_a_restored_sensor_get_the_present_state(isolated: Cluster,
                                                                bus: Publisher) -> None:
    name = "north/P1CTRL/LLN0$GO$Trip"

    def shown() -> list[int]:
        return states([each for each in picture(isolated, "now") if each["sensor"] == name])

    repeat(goose(0, 1, breaker(False)), bus)
    gateway = Gateway(isolated, STATES)
    eventually(lambda: good_states(isolated) == [1])
    assert gateway.reload(STATES + 'name = "north"') == "reloaded"
    eventually(lambda: shown() == [1], 20)
    isolated("sensors", name, "--retire")
    eventually(lambda: "sensor_retired" in gateway.log())
    repeat(goose(time.time_ns(), 2, breaker(True)), bus)
    send_for(bus, 0.5)
    isolated("sensors", name, "--restore")
    eventually(lambda: shown() == [2], 20)


def test_only_its_gateway_changes_a_relays_tags(isolated: Cluster, bus: Publisher) -> None:
    repeat(goose(0, 1, breaker(False)), bus)
    Gateway(isolated, STATES)
    [(name, relay)] = eventually(lambda: sensors(isolated)).items()
    add = "sensors", name, "--add", ",".join(f"{each['name']}:{each['type']}"
                                             for each in relay["channels"])
    assert "gateway's file" in isolated(*add, "--tag", "bay=1", expect=1).stderr
    isolated(*add)
    assert sensors(isolated)[name]["tags"] == relay["tags"]
