"""With no `seq`, a sensor's timed records are in the order of their times, through each writer."""

import json
import time

from harness import Cluster
from python_package import freezeframe
from served import Site
from test_http_writes import connect, post
from usage import nanos, record, rows, write

AGES_MS = [100, 900, 500, 100, 700]


def test_records_that_come_out_of_order_keep_their_times(trio: Cluster) -> None:
    site = Site(trio, "--allow-writes")
    trio("dataset", "set", "live", "--lateness", "30s")
    time.sleep(1.1)
    now = time.time_ns()
    times = [now - age * 10**6 for age in AGES_MS]

    def records(sensor: str) -> list[dict[str, object]]:
        return [record(sensor, nth, time=f"@{at}") for nth, at in enumerate(times)]

    write(trio, *records("together"))
    for each in records("apart"):
        write(trio, each)
    post(connect(site), "".join(json.dumps(each) + "\n" for each in records("http")))
    with freezeframe.connect(trio.file).writer() as writer:
        writer.append_many("python", {"v": range(len(times))}, time=times)
    trio("dataset", "set", "live", "--lateness", "100ms")

    for sensor in "together", "apart", "http", "python":
        stored = rows(trio, "range", "@1", f"@{now}", "--sensors", sensor)
        assert [each["values"]["v"] for each in stored] == [1, 4, 2, 0, 3], sensor
        assert [nanos(each["stamp"]) for each in stored] == sorted(times), sensor
