"""Every way of reading pictures says which rows may be out of date, as after a lost span."""

import contextlib
import signal
import time

from harness import Cluster, eventually
from nodes import kill_nodes, start_nodes
from python_package import freezeframe as ff
from served import Site
from test_forced_recovery import recover
from test_notices import warnings_of
from test_publish import publishing
from test_publish_meaning import Estimator
from usage import MS, MakeCluster, nanos, now, place, record, rows, save, shifted, verdict

HEADER = "Freezeframe-Sensors-Out-Of-Date"
NOTICE = "1 sensor last reported before a lost span ended, and may be out of date: breaker"


def lose_a_trip(cluster: Cluster) -> str:
    """Gives the end of the lost span."""
    place(cluster, "breaker", 1)
    for _ in range(2):
        save(cluster, "breaker", 0)
        cluster("verify", "now")
    cluster.kill(5, signal.SIGTERM)
    save(cluster, "breaker", 1)
    kill_nodes(cluster, 3, 4)
    start_nodes(cluster, 5)
    eventually(lambda: "may lose every instant" in cluster("recover", expect=None).stderr)
    [(_, through)] = recover(cluster)
    eventually(lambda: cluster.json("dataset", "list", "--json")["datasets"][0]["lost"])
    return through


def test_series_and_http_name_them_until_they_report(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=2)
    through = lose_a_trip(cluster)
    store, site = ff.connect(cluster.file), Site(cluster)

    def noticed_after(start: str) -> list[bool]:
        end = shifted(start, 200 * MS)
        cluster("at", end, "--wait", "60s")
        return [
            NOTICE in cluster("range", start, end, "--every", "100ms").stderr,
            NOTICE in cluster("watch", "--rate", 10, "--count", 1).stderr,
            site.headers("at", t=end)[HEADER] == "1",
            site.headers("range", t0=start, t1=end, every="100ms")[HEADER] == "1",
            NOTICE in warnings_of(lambda: store.range(nanos(start), nanos(end), every="100ms")),
            NOTICE in warnings_of(lambda: next(store.subscribe(10, after=nanos(start))))]

    assert noticed_after(shifted(through, MS)) == [True] * 6
    assert noticed_after(save(cluster, "breaker", 1)) == [False] * 6


def test_a_read_across_it_starts_again_from_the_picture_after_it(cluster: Cluster) -> None:
    """`door` opens within the lost span, in a group that loses nothing."""
    for sensor in "door", "meter":
        place(cluster, sensor, 0)
    place(cluster, "breaker", 1)
    start = shifted(save(cluster, "door", 0), -1)
    for sensor in "meter", "breaker":
        save(cluster, sensor, 0)
    cluster("verify", "now")
    with publishing(cluster, "--rate", 10, "--nominal-hz", 50, "--resume") as address:

        def is_served() -> bool:
            with contextlib.suppress(OSError), contextlib.closing(Estimator(address)) as client:
                return any(client.times[-1] * 1000 > since for _ in client.parts())
            return False

        since = time.time_ns()
        eventually(is_served)
        kill_nodes(cluster, 3, 4)
        save(cluster, "door", 1)
        eventually(lambda: "may lose every instant" in cluster("recover", expect=None).stderr)
        [(_, through)] = recover(cluster)
        eventually(lambda: cluster.json("dataset", "list", "--json")["datasets"][0]["lost"])
        since = nanos(through)
        eventually(is_served)

    cluster("at", shifted(through, 200 * MS), "--wait", "60s")
    reported, closed = save(cluster, "meter", 0), save(cluster, "door", 0)
    matrix = [row["door"] for row in rows(cluster, "range", start, reported, "--rate", 10,
                                          "--sensors", "door", "--allow-lost")
              if nanos(row["time"]) > nanos(through)]
    assert set(matrix) == {1}
    derived = rows(cluster, "range", start, closed, "--sensors", "meter", "--allow-lost",
                   "--derive", 'door = of("door", v)')
    assert [each["values"]["door"] for each in derived] == [0, 1]
    events = rows(cluster, "events", start, closed, "--where", "v > 0", "--allow-lost")
    assert [(each["stamp"], each["begins"]) for each in events] == [(closed, False)]


def test_a_series_has_the_notices_of_the_records_before_it(trio: Cluster) -> None:
    since, opened = save(trio, "door", 0), save(trio, "misread", 0)
    trio("sensors", "misread", "--add", "v", "--tag", f"in_doubt={since}/{opened}")
    trio("at", "now", "--wait", "60s")
    assert verdict(trio, record("door", 1, time=opened)) == "late"
    eventually(lambda: rows(trio, "late"))
    start, end = now(), now(0.2)
    trio("at", end, "--wait", "60s")
    site, store = Site(trio), ff.connect(trio.file)
    for option, value in ("every", "100ms"), ("rate", 10):
        said = trio("range", start, end, f"--{option}", value).stderr
        assert "shows: door" in said and "in_doubt: misread" in said
        headers = site.headers("range", t0=start, t1=end, **{option: value})
        assert [headers[f"Freezeframe-Sensors-{what}"]
                for what in ("With-Late-Records", "In-Doubt")] == ["1", "1"]
    assert len(warnings_of(lambda: store.matrix(start, end, "v", 10))) == 2
    assert len(warnings_of(lambda: store.range(start, end, every="100ms"))) == 2
    assert warnings_of(lambda: store.range(start, end)) == []
