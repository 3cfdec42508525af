"""What either gateway of a pair hears on time is in the final answer."""

import time

from gateways import listing, number_of, sensors
from harness import Cluster, eventually
from pmu import RATE
from scripted_pmu import Pmu, Scripted, config, data, report_now
from site_gateway import Gateway, final_records, late_log


def sound(number: int, _: int) -> bytes:
    return data(number, (0, number))


def test_a_standby_takes_over_a_device_that_only_it_hears(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "1s")
    cut = False

    def report(number: int, link: int) -> bytes:
        return b"" if cut and link != 1 else sound(number, link)

    with Scripted(sound) as north, Scripted(report, lambda: config(Pmu("South", 2))) as south:
        text = f'slot = "pair"\nstandby = true\n{listing(north, south)}'
        writer, standby = Gateway(trio, text, "writer"), Gateway(trio, text, "standby")
        eventually(lambda: len(south.sent_on) == 2)
        time.sleep(1)
        cut = True
        heard = set(range(report_now() + 5 * RATE, report_now() + 10 * RATE))  # It has 5 s to act.
        time.sleep(12)
        standby.stop()
        writer.stop()

    final = set(map(number_of, final_records(trio, "--sensors", "South")))
    logged = set(map(number_of, late_log(trio, "--sensors", "South")))
    assert heard <= final | logged
    assert len(heard - final) == 0


def test_a_new_standby_takes_over_a_sensor_with_no_gateway_tag(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "1s")
    pair = 'slot = "pair"\nstandby = true\n'
    with Scripted(sound) as one, Scripted(sound) as other:
        writer = Gateway(trio, pair + listing(one), "writer")
        sensor = sensors(trio)["North"]
        trio("sensors", "North", "--add", ",".join(each["name"] for each in sensor["channels"]),
             *(f"--tag={key}={value}" for key, value in sensor["tags"].items() if key != "gateway"))
        time.sleep(1)
        standby = Gateway(trio, pair + listing(other), "standby", wait=False)
        other.wait_for_links(1)
        time.sleep(0.5)
        writer.kill()
        time.sleep(5)
        heard = set(other.sent_on[0])
        time.sleep(1)
        standby.stop()

    assert len(heard) > 4 * RATE
    assert heard - set(map(number_of, final_records(trio))) == set()
