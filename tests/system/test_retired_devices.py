"""A gateway records no device whose sensor is retired, whatever that is called by then."""

from gateways import MakeDevice, listing
from harness import Cluster, eventually
from site_gateway import Gateway
from usage import now, rows


def test_a_renamed_sensor_stays_retired(trio: Cluster, make_device: MakeDevice) -> None:
    def outcome(gateway: Gateway, admissions: int) -> str:
        log = gateway.log()
        return ("admitted" if log.count('"sensor_admitted"') > admissions
                else "retired" if '"sensor_retired"' in log else "")

    text = listing(make_device(station="Bay"))
    first = Gateway(trio, text)
    eventually(lambda: outcome(first, 0))
    trio("sensors", "Bay", "--rename", "feeder")
    trio("sensors", "feeder", "--retire")
    assert eventually(lambda: outcome(first, 1)) == "retired"
    first.stop()
    second = Gateway(trio, text)
    eventually(lambda: '"sensor_retired"' in second.log())
    trio("sensors", "feeder", "--restore")
    since = now()
    records = eventually(lambda: rows(trio, "range", since, "now", "--with-late"))
    assert {each["sensor"] for each in records} == {"feeder"}
