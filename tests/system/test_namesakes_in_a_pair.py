"""Both gateways of a pair give each PMU the same sensor."""

import time

from harness import Cluster, eventually
from nodes import paused
from scripted_pmu import Pmu, Scripted, config, data, magnitude
from site_gateway import Gateway
from usage import now, rows


def test_a_pair_that_numbers_namesakes_differently_does_not_mix_them(cluster: Cluster) -> None:
    """Each PMU's magnitude is its IDCODE."""
    def found(since: str) -> set[tuple[str, int]]:
        return {(each["sensor"], magnitude(each))
                for each in rows(cluster, "range", since, "now", "--with-late")}

    pmus = [Pmu("South", 1)]
    with Scripted(lambda number, _: data(number, *((0, each.id) for each in pmus)),
                  lambda: config(*pmus)) as device:
        settings = ('slot = "site"\nstandby = true\n'
                    f'devices = [{{ address = "{device.address}", cfg = 2 }}]')
        first, second = (Gateway(cluster, settings, name) for name in "ab")
        with paused(cluster, 0, 1):
            second.kill()
            for idcode in 2, 3:
                pmus = [Pmu("North", idcode), *pmus]
                time.sleep(0.5)
            second = Gateway(cluster, settings, "b", wait=False)
            time.sleep(5)
        for gateway in first, second:
            eventually(lambda: gateway.log().count("sensor_admitted") >= 3)
        first.kill()
        alone = now(0.5)
        cluster("at", alone, "--wait", "60s")
        eventually(lambda: len(found(alone)) >= 3)
    listed = cluster.json("sensors", "--json")["sensors"]
    assert found("@1") == {(each["name"], int(each["tags"]["idcode"])) for each in listed}
