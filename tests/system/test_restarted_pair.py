"""A pair is stopped in an outage, with a frame from the future in its spools."""

import time

from clocks import Clock
from harness import Cluster, eventually
from nodes import paused
from scripted_pmu import Counting, magnitude
from site_gateway import Gateway, final_records
from usage import now


def test_a_future_frame_stays_out_of_every_view(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "250ms")
    with Counting() as device:
        text = f'slot = "north"\nstandby = true\ndevices = ["{device.address}"]'
        pair = [Gateway(trio, text, name) for name in ("writer", "standby")]
        eventually(lambda: len(final_records(trio)) > 50)
        with paused(trio):
            time.sleep(1)
            false = device.send_one_ahead(1.5)
            time.sleep(0.2)
            device.silent = True
            for gateway in pair:
                gateway.process.terminate()
            for gateway in pair:
                gateway.process.wait()
            time.sleep(1.5)
            device.silent = False
            Gateway(trio, text, "standby", wait=False)
            Gateway(trio, text, "writer", wait=False, env=Clock(trio.dir, -1).env)
            time.sleep(3)
        trio("at", now(5), "--wait", "60s")
        assert false not in map(magnitude, final_records(trio, "--with-late"))
