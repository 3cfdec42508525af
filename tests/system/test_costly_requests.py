"""A small request cannot take a server's memory, or its time from other readers."""

import contextlib
import http.client
import select
import socket
import time

import pytest
from harness import Cluster, eventually
from nodes import memory_mb
from served import PORT, Site
from usage import SECOND, MakeCluster, record, save, write
from wire import COLLECTOR_0, NONE, dial, i64, listed, message, sized, some, u8, u32, u64

NODE_MB_MAX = 200
SERVE_MB_MAX = 300


@pytest.fixture
def cluster(make_cluster: MakeCluster) -> Cluster:
    cluster = make_cluster(groups=1, tls=True)
    save(cluster, "relay")
    return cluster


def test_a_read_of_many_sensors_and_thresholds_takes_little_memory(cluster: Cluster) -> None:
    end = time.time_ns() - SECOND // 10
    plan = listed([sized(u32(0), listed([]), listed([sized()] * 10_000))])
    query = u8(1) + sized(i64(end - SECOND), i64(end), some(listed(map(u32, range(50_000)))), NONE,
                          u32(100), NONE, plan)
    with dial(cluster, 0, "reader") as line:
        line.send(message("Read", u64(1), query, i64(SECOND)))
        time.sleep(4)
    assert memory_mb(cluster.pid(0)) <= NODE_MB_MAX


def test_parked_reads_take_little_memory(cluster: Cluster) -> None:
    query = u8(0) + sized(i64(time.time_ns() + 3600 * SECOND), NONE, NONE, NONE, listed([]),
                          listed([sized()] * 250_000))
    with dial(cluster, 1, "reader") as line:
        for number in range(200):
            line.send(message("Read", u64(number), query, i64(10 * SECOND)))
        time.sleep(1)
    assert memory_mb(cluster.pid(1)) <= NODE_MB_MAX


def test_a_collector_forgets_unknown_groups(cluster: Cluster) -> None:
    cluster("local", "up", "--dir", cluster.dir, "--collectors", 1)
    about = listed([u32(0)]) + u8(0) + sized(i64(time.time_ns()))
    with dial(cluster, COLLECTOR_0, "reader") as line:
        for turn in range(5):
            questions = listed(sized(u32(1000 + turn * 50_000 + n), about) for n in range(50_000))
            line.send(message("AskShare", u64(turn), questions, i64(SECOND // 10)))
            time.sleep(3)
    time.sleep(3)
    assert memory_mb(cluster.pid_in(cluster.dir / "collector-0"), "VmRSS") <= NODE_MB_MAX


@pytest.fixture
def site(trio: Cluster) -> Site:
    write(trio, *(record(f"relay-{number:05}") for number in range(2000)))
    write(trio, *(record("toggle", number % 2) for number in range(16_000)))
    site = Site(trio)
    site.get("at", t="now", sensors="toggle", wait="60s")
    return site


def status_within(seconds: float, site: Site, target: str) -> int | None:
    connection = http.client.HTTPConnection(site.cluster.host, PORT, timeout=seconds)
    with contextlib.closing(connection), contextlib.suppress(TimeoutError):
        connection.request("GET", target)
        answer = connection.getresponse()
        answer.read(1)
        return answer.status
    return None


def test_a_slow_pattern_stops_no_other_read(site: Site) -> None:
    status_within(2, site, "/v1/at?t=now&sensors=*%5B" + ":" * 4000)
    time.sleep(5)
    assert status_within(15, site, "/v1/at?t=now&sensors=toggle&wait=15s") == 200


def test_many_conditions_take_little_memory(site: Site) -> None:
    status_within(60, site, "/v1/events?t0=now-10m&t1=now&sensors=toggle" + "&where=v%3E0" * 300)
    assert memory_mb(site.process.pid) <= SERVE_MB_MAX


def test_clients_that_read_slowly_take_little_memory(site: Site) -> None:
    site.cluster("simulate", "--seconds", 6, expect=None)
    with contextlib.ExitStack() as stack:
        for _ in range(12):
            client = stack.enter_context(socket.create_connection((site.cluster.host, PORT)))
            client.sendall(b"GET /v1/range?t0=now-10m&t1=now HTTP/1.1\r\n\r\n")
        time.sleep(8)
        assert memory_mb(site.process.pid, "VmRSS") <= SERVE_MB_MAX


def test_large_pictures_take_bounded_memory(trio: Cluster) -> None:
    blob = "0x" + "00" * (1 << 20)
    write(trio, *(record(f"wave-{n}", blob, types={"v": "blob"}) for n in range(30)))
    site = Site(trio)

    with contextlib.ExitStack() as stack:
        statuses = []
        for _ in range(10):  # Each answer has 60 MiB.
            client = stack.enter_context(socket.create_connection((trio.host, PORT)))
            client.sendall(b"GET /v1/at?t=now&wait=60s HTTP/1.1\r\n\r\n")
            statuses.append(int(client.recv(12, socket.MSG_WAITALL)[9:]))
        assert statuses == [200] * 8 + [429] * 2
    eventually(lambda: site.get("at", t="now", wait="60s"))


@pytest.mark.parametrize("page, fitting", [("at?t=now%2B40s&wait=60s", 34),
                                           ("watch?rate=1&from=now%2B40s", 3)])
def test_large_pictures_are_refused_before_they_are_read(trio: Cluster, page: str,
                                                         fitting: int) -> None:
    blob = "0x" + "00" * (1 << 20)
    write(trio, *(record(f"wave-{n}", blob, types={"v": "blob"}) for n in range(30)))
    save(trio, "relay")
    site = Site(trio)
    site.get("at", t="now", sensors="relay", wait="60s")

    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(socket.create_connection((trio.host, PORT)))
                   for _ in range(fitting + 6)]
        for client in clients:
            client.sendall(f"GET /v1/{page} HTTP/1.1\r\n\r\n".encode())
        eventually(lambda: len(select.select(clients, [], [], 0)[0]) >= 6, 20)
        refused = select.select(clients, [], [], 0)[0]
        assert {client.recv(12, socket.MSG_WAITALL)[9:] for client in refused} == {b"429"}
        assert len(refused) < len(clients)
        assert site.get("at", t="now", sensors="relay", wait="60s")
