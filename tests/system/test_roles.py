"""A credential gives no more than its role, and nothing once it is revoked or foreign."""

import contextlib
import os
import resource
import shutil
import signal
import socket
import struct
import threading
import time
from pathlib import Path

import pytest
from harness import Cluster, eventually
from nodes import paused
from usage import SECOND, MakeCluster, load, picture, save
from wire import (COLLECTOR_0, address_of, answer_as, append, dial, i64, listed, message,
                  open_stream, sized, table, u8, u32, u64)

FINAL = 3


@pytest.fixture
def cluster(make_cluster: MakeCluster) -> Cluster:
    return make_cluster(groups=1, tls=True)


def test_a_collector_cannot_drop_a_group(cluster: Cluster) -> None:
    cluster("local", "up", "--dir", cluster.dir, "--collectors", 1)
    instant = save(cluster, "relay", 42)
    before = picture(cluster, instant)
    os.kill(cluster.pid_in(cluster.dir / "collector-0"), signal.SIGKILL)

    def take_its_place() -> socket.socket | None:
        with contextlib.suppress(OSError):
            return socket.create_server(address_of(cluster, COLLECTOR_0))
        return None

    with eventually(take_its_place) as listener:
        listener.settimeout(3)
        for node in cluster.nodes:
            with (dial(cluster, node, "collector-0", sender=COLLECTOR_0) as line,
                  contextlib.suppress(TimeoutError)):
                line.send(message("Drop"))
                line.send(message("AskStatus"))  # Any reader may. The answer may come by a dial.
                with answer_as(cluster, COLLECTOR_0, "collector-0", listener.accept()[0]) as back:
                    back.wait_for("ReplicaStatus")
                    back.send(message("Drop"))
                    time.sleep(0.2)
    time.sleep(2)

    assert all((cluster.data_dir(node) / "group-0").is_dir() for node in cluster.nodes)
    assert picture(cluster, instant) == before


def final_digest(cluster: Cluster, node: int, instant: int, tries: int) -> tuple[int, ...] | None:
    """From that node alone, with no catalogue and no other replica."""
    with dial(cluster, node, "reader") as line:
        for _ in range(tries):
            line.send(message("Read", u64(1), u8(2) + sized(i64(instant)), i64(SECOND)))
            while reply := line.wait_for("ReadReply", 0.5):
                reply.number("Q")
                if reply.number("B") != FINAL:
                    continue
                reply.number("q")
                reply.inner()
                for _ in range(3):
                    reply.ids()
                if reply.number("B"):
                    reply.inner()
                reply.number("B")
                answer = reply.inner()
                answer.number("B")
                return struct.unpack("<3Q", answer.inner().data)
    return None


def test_a_writer_cannot_speak_for_replicas(cluster: Cluster) -> None:
    save(cluster, "relay", 42)
    with contextlib.ExitStack() as stack:
        lines = [stack.enter_context(dial(cluster, node, "writer")) for node in cluster.nodes]
        stream = open_stream(lines, claims=[0], grace_s=3)
        time.sleep(0.2)
        lines[0].send(message("Poll", u64(stream.id), stream.term))
        update = lines[0].wait_for("RowUpdate", 20)
        assert update
        row = update.inner()
        row.number("I")
        epoch = sized(row.inner().data)

        with paused(cluster, 1, 2):  # So they cannot fetch the batch.
            instant = time.time_ns()
            held = listed([sized(u64(stream.id), u64(0), u64(1))])
            forged = [sized(u32(node), epoch, held, i64(instant), i64(instant)) for node in (1, 2)]
            lines[0].send(append(stream.id, 1, instant, table(0, 1, instant, 7), instant, forged))
            first = final_digest(cluster, 0, instant, tries=10)
            cluster.kill(0)

        second = final_digest(cluster, 1, instant, tries=60)
    assert second is not None
    assert first in (None, second)


def test_a_revoked_node_hears_no_more(cluster: Cluster) -> None:
    cluster.kill(2)
    batches: list[float] = []  # When each came.

    def listen_only(link: socket.socket) -> None:
        with contextlib.suppress(OSError), answer_as(cluster, 2, "node-2", link) as line:
            while not line.closed:
                if line.wait_for("Append"):
                    batches.append(time.monotonic())

    with socket.create_server(cluster.address(2)) as listener:
        def accept() -> None:
            with contextlib.suppress(OSError):
                while True:
                    link = listener.accept()[0]
                    threading.Thread(target=listen_only, args=[link], daemon=True).start()

        threading.Thread(target=accept, daemon=True).start()
        load(cluster)
        eventually(lambda: len(batches) > 100)
        cluster("cert", "--revoke", "node-2")
        revoked = time.monotonic()
        time.sleep(8)
        listener.shutdown(socket.SHUT_RDWR)

    assert max(batches) - revoked <= 3


def test_a_credential_of_another_authority_is_ignored(cluster: Cluster, tmp_path: Path) -> None:
    other = tmp_path / "other"
    other.mkdir()
    (other / "hosts.txt").write_text("".join(f"{cluster.host}:{7600 + n}\n" for n in range(3)))
    cluster("init", other / "hosts.txt", "--cluster", other / "cluster.toml")
    shutil.copy(other / "certs" / "node-2.pem", cluster.dir / "certs" / "node-2.pem")
    time.sleep(3)
    cluster("at", "now", "--replica", 2, "--wait", "15s")


def test_one_credential_cannot_take_every_connection(cluster: Cluster) -> None:
    for node in cluster.nodes:  # Each then has room for 128.
        resource.prlimit(cluster.pid(node), resource.RLIMIT_NOFILE, (256, 256))
    with contextlib.ExitStack() as stack:
        for node in list(cluster.nodes) * 140:
            with contextlib.suppress(OSError):
                stack.enter_context(dial(cluster, node, "reader"))
        save(cluster, "relay", 42)
