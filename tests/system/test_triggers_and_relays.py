"""A trigger's `of()` follows a relay into the sensor that it gets when its entries change."""

import time

from harness import Cluster, eventually
from site_gateway import Gateway
from substation import Publisher, breaker, field, goose
from test_relay_states import good_states, repeat
from test_substation import STATES, bus
from triggering import add, await_firings, pulse
from usage import picture, save

__all__ = ["bus"]
RELAY = "P1CTRL/LLN0$GO$Trip"


def test_the_former_sensors_silence_does_not_hide_the_next(isolated: Cluster,
                                                           bus: Publisher) -> None:
    def are_bad() -> dict[str, bool]:
        return {each["sensor"]: "bad_data" in each["flags"] for each in picture(isolated, "now")}

    isolated("dataset", "set", "live", "--lateness", "1s")
    repeat(goose(0, 1, breaker(False), 3000), bus)
    Gateway(isolated, STATES)
    eventually(lambda: good_states(isolated) == [1])
    save(isolated, "a", 0)
    add(isolated, f'v > 5 and of("{RELAY}", value1)', "0s", "0s", "--sensors", "a")
    repeat(goose(time.time_ns(), 2, [*breaker(True), field(0x83, b"\0")], 600_000), bus)
    eventually(lambda: are_bad() == {"a": False, RELAY: True, f"{RELAY}~2": False})
    await_firings(isolated, [pulse(isolated)])
