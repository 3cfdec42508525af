"""Peers that send garbage, huge lengths or nothing, or never read, cost little and harm nobody."""

import contextlib
import random
import re
import resource
import socket
import struct
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from harness import PATIENCE_S, Cluster, eventually
from steady_load import SteadyLoad
from wire import GREETING, MESSAGE, message, sized

MIB = 1 << 20
MEMORY_MAX = 256 * MIB  # Several times less than what the tests below offer a node.

Dial = Callable[[], socket.socket]


def frame(kind: int, payload: bytes) -> bytes:
    return bytes([kind]) + sized(payload)


def greeting(cluster: Cluster, version: int = 1) -> bytes:
    name = tomllib.loads(cluster.file.read_text())["id"].encode()
    client_to_node_0 = struct.pack("<BBI", 0, 1, 0)
    return frame(GREETING, sized(struct.pack("<H", version) + sized(name) + client_to_node_0))


ASK_STATUS = message("AskStatus")


def greeted(cluster: Cluster, dial: Dial) -> socket.socket:
    peer = dial()
    peer.sendall(greeting(cluster))
    assert peer.recv(1000)[0] == GREETING
    return peer


def read_to_end(peer: socket.socket) -> bytes:
    received = b""
    with contextlib.suppress(ConnectionError):
        while piece := peer.recv(MIB):
            received += piece
    return received


def offer(peer: socket.socket, data: bytes) -> None:
    """Sends as much as the node takes before it hangs up."""
    with contextlib.suppress(ConnectionError):
        peer.sendall(data)


@pytest.fixture
def cluster(make_cluster: Callable[..., Cluster]) -> Cluster:
    return make_cluster(groups=1)


@pytest.fixture
def dial(cluster: Cluster) -> Iterator[Dial]:
    """Connects to node 0, which must come through under load, alive and within its memory."""
    pid = cluster.pid(0)
    with contextlib.ExitStack() as peers, SteadyLoad(cluster) as load:
        yield lambda: peers.enter_context(socket.create_connection(cluster.address(0), PATIENCE_S))
        load.wait_for_progress()
    assert cluster.pid(0) == pid
    peak_kib = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]
    assert int(peak_kib) << 10 < MEMORY_MAX


def test_garbage_gets_a_cause_and_a_closed_connection(cluster: Cluster, dial: Dial) -> None:
    for data, cause in [(b"\x00garbage", b"does not start a freezeframe frame"),
                        (b"\xf1\xff\xff\xff\xff", b"claims 4294967295 bytes"),
                        (frame(GREETING, b"\x09"), b"malformed"),
                        (greeting(cluster, version=99), b"wire version 99"),
                        (ASK_STATUS, b"must carry one greeting"),
                        (greeting(cluster) + b"\xf3\x01\x00\x00\x02", b"the limit is 33554432")]:
        peer = dial()
        peer.sendall(data)
        assert cause in read_to_end(peer)
    assert eventually(lambda: "wire version 99" in cluster.log(0))


def test_messages_that_cannot_be_decoded_are_skipped(cluster: Cluster, dial: Dial) -> None:
    draw = random.Random(1)
    peer = greeted(cluster, dial)
    payloads = [draw.randbytes(draw.randrange(200)) for _ in range(50_000)]
    peer.sendall(b"".join(frame(MESSAGE, payload) for payload in payloads))
    peer.sendall(ASK_STATUS)
    assert peer.recv(1)[0] == MESSAGE
    assert cluster.log(0).count("message_ignored") < 5_000


def test_frames_that_never_end_share_one_budget(cluster: Cluster, dial: Dial) -> None:
    unfinished = frame(MESSAGE, bytes(32 * MIB))[:-1]
    for _ in range(30):
        offer(greeted(cluster, dial), unfinished)
    assert eventually(lambda: "too much memory" in cluster.log(0))


def test_peers_that_never_read_share_one_budget(cluster: Cluster, dial: Dial) -> None:
    for _ in range(30):
        offer(greeted(cluster, dial), ASK_STATUS * 100_000)
    assert eventually(lambda: "too much memory" in cluster.log(0))


def test_peers_leave_descriptors_for_the_files(cluster: Cluster, dial: Dial) -> None:
    resource.prlimit(cluster.pid(0), resource.RLIMIT_NOFILE, (256, 256))
    for _ in range(400):
        dial()
    greeted(cluster, dial)
    assert "accept_failed" not in cluster.log(0)


def test_a_client_past_the_limit_is_told_why(cluster: Cluster, dial: Dial) -> None:
    resource.prlimit(cluster.pid(0), resource.RLIMIT_NOFILE, (256, 256))
    answers = []
    for _ in range(120):
        peer = dial()
        peer.sendall(greeting(cluster))
        answers.append(peer.recv(1000))
    assert all(answer[0] == GREETING for answer in answers[:100])
    assert b"too many connections: it takes clients up to 112" in answers[-1]


def test_silent_peers_are_closed_and_keep_nobody_out(cluster: Cluster, dial: Dial) -> None:
    silent = [dial() for _ in range(700)]
    peer = greeted(cluster, dial)
    assert [read_to_end(each) for each in silent] == [b""] * len(silent)
    peer.sendall(ASK_STATUS)
    assert peer.recv(1)[0] == MESSAGE


def test_an_endless_http_request_is_cut_off(cluster: Cluster, dial: Dial) -> None:
    peer = dial()
    offer(peer, b"GET /metrics HTTP/1.1\r\n" + b"X-Padding: y\r\n" * MIB)
    assert b"200 OK" not in read_to_end(peer)
