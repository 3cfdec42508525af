"""Many gateways share a group, and only one that was promised fixed rates seals ahead."""

from collections.abc import Callable

from gateways import MakeDevice, listing, number_of, settings, start, stored, wait_for_frames
from harness import Cluster, eventually
from pmu import RATE
from scripted_pmu import PERIOD_NS, Scripted, data


def test_by_default_a_device_may_shift_its_reporting_grid(
        make_cluster: Callable[..., Cluster], make_device: MakeDevice) -> None:
    cluster = make_cluster(groups=1)
    cluster("dataset", "set", "live", "--lateness", "5s")
    others = [make_device(station=f"Other{nth}") for nth in range(7)]
    gateways = [
        cluster.spawn("gateway", "--json",
                      settings(cluster, "fixed_rates = true\n" + listing(other), f"{nth}.toml"))
        for nth, other in enumerate(others)]
    for gateway in gateways:
        assert gateway.stdout and "ready" in gateway.stdout.readline()

    shifted_from: list[int] = []

    def report(number: int, _link: int) -> bytes:
        return data(number, (0, 1), micros=-5000 * any(number >= each for each in shifted_from))

    with Scripted(report) as device:
        start(cluster, listing(device))
        stored(cluster, "North")
        # A gateway that was promised the rate would by now be sealing ahead.
        wait_for_frames(others[0], RATE)
        with device.between_reports:
            first = device.sent_on[-1][-1] + 1
            shifted_from.append(first)
        eventually(lambda: device.sent_on[-1][-1] > first)
        records = stored(cluster, "North", f"@{(first + 1) * PERIOD_NS}")
    assert first in map(number_of, records)
