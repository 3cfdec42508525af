"""Starts Debian's ZooKeeper and ClickHouse on loopback, and talks to the servers."""

import http.client
import io
import socket
import subprocess
import time
import urllib.parse
from collections.abc import Sequence
from pathlib import Path

from rig import COPIES

ZOOKEEPER_PORT = 2181
COLUMNS = {"time": "UInt64", "sensor": "UInt32", "flags": "UInt16"} | {
    f"channel{i}": "Float32" for i in range(6)
}
LATEST_TIME = "SELECT max(time) FROM records WHERE time >= {since}"

# Written whole, so that no installed default applies. Version 18.16 has no crash reporter and no
# cloud look-up; the two settings against them are for later versions.
SERVER_CONFIG = """<yandex>
  <logger><level>error</level><log>{home}/log</log></logger>
  <listen_host>127.0.0.1</listen_host>
  <http_port>{port}</http_port>
  <tcp_port>{native_port}</tcp_port>
  <interserver_http_host>127.0.0.1</interserver_http_host>
  <interserver_http_port>{replication_port}</interserver_http_port>
  <keep_alive_timeout>60</keep_alive_timeout>
  <path>{home}/</path>
  <mark_cache_size>5368709120</mark_cache_size>
  <uncompressed_cache_size>268435456</uncompressed_cache_size>
  <timezone>UTC</timezone>
  <send_crash_reports><enabled>false</enabled></send_crash_reports>
  <s3><use_environment_credentials>false</use_environment_credentials></s3>
  <zookeeper><node><host>127.0.0.1</host><port>{zookeeper_port}</port></node></zookeeper>
  <profiles><default><max_insert_block_size>100000000</max_insert_block_size></default></profiles>
  <users><default>
    <password/><networks><ip>127.0.0.1</ip></networks>
    <profile>default</profile><quota>default</quota>
  </default></users>
  <quotas><default/></quotas>
</yandex>"""

# Time leads the key, so a batch arrives sorted and a picture is one run of rows. Merges stop at
# 128 MB and their inputs go at once, which saves both CPU and tmpfs.
CREATE_TABLE = """CREATE TABLE records ({columns})
ENGINE = ReplicatedMergeTree('/shards/{shard}', '{server}')
PARTITION BY intDiv(time, 1000000000) ORDER BY (time, sensor)
SETTINGS max_bytes_to_merge_at_max_space_in_pool = 134217728, old_parts_lifetime = 1,
  cleanup_delay_period = 1, cleanup_delay_period_random_add = 1,
  parts_to_delay_insert = 3000, parts_to_throw_insert = 6000"""


def http_port(server: int) -> int:
    return 10_000 + 3 * server


class Connection:
    def __init__(self, server: int) -> None:
        self.http = http.client.HTTPConnection("127.0.0.1", http_port(server))

    def query(self, sql: str, data: Sequence[bytes | memoryview] = (), **settings: int) -> bytes:
        url = "/?" + urllib.parse.urlencode({"query": sql, **settings})
        self.http.request("POST", url, data, {"Content-Length": str(sum(map(len, data)))})
        response = self.http.getresponse()
        body = response.read()
        if response.status != 200:
            raise RuntimeError(f"{sql}: {body.decode()}")
        return body


def read_varint(stream: io.BytesIO) -> int:
    byte = stream.read(1)[0]
    return byte if byte < 0x80 else byte & 0x7F | read_varint(stream) << 7


def column_bytes(native: bytes) -> dict[bytes, bytes]:
    """Joins each column of a Native answer, however the server cut it into blocks."""
    stream = io.BytesIO(native)
    columns: dict[bytes, bytes] = {}
    while stream.tell() < len(native):
        count, rows = read_varint(stream), read_varint(stream)
        for _ in range(count):
            name, kind = stream.read(read_varint(stream)), stream.read(read_varint(stream))
            bits = int(kind[-2:])
            columns[name] = columns.get(name, b"") + stream.read(rows * bits // 8)
    return columns


def await_port(port: int) -> None:
    for _ in range(400):
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) == 0:
                return
        time.sleep(0.05)
    raise TimeoutError(f"nothing listens on port {port} after 20 s")


def zookeeper_serves() -> bool:
    """ZooKeeper listens a little before it accepts sessions."""
    with socket.create_connection(("127.0.0.1", ZOOKEEPER_PORT)) as probe:
        probe.sendall(b"srvr")
        return probe.recv(64).startswith(b"Zookeeper version")


def start_zookeeper(folder: Path) -> None:
    config = folder / "zoo.cfg"
    config.write_text(
        f"dataDir={folder}/zookeeper\nclientPort={ZOOKEEPER_PORT}\nclientPortAddress=127.0.0.1\n"
        "tickTime=2000\nmaxClientCnxns=0\nadmin.enableServer=false\n"
    )
    java = ["java", "-Xms2g", "-Xmx2g", "-cp", "/usr/share/java/zookeeper.jar"]
    with open(folder / "zookeeper.log", "w") as log:
        main_class = "org.apache.zookeeper.server.ZooKeeperServerMain"
        subprocess.Popen([*java, main_class, config], stdout=log, stderr=log)
    await_port(ZOOKEEPER_PORT)
    while not zookeeper_serves():
        time.sleep(0.05)


def start_server(home: Path, server: int) -> "subprocess.Popen[bytes]":
    home.mkdir()
    port = http_port(server)
    (home / "config.xml").write_text(SERVER_CONFIG.format(
        home=home, port=port, replication_port=port + 1, native_port=port + 2,
        zookeeper_port=ZOOKEEPER_PORT,
    ))
    with open(home / "output", "w") as log:
        # A server with capabilities asks for task statistics, which a namespace cannot have.
        command = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
        command += ["clickhouse-server", f"--config-file={home}/config.xml"]
        return subprocess.Popen(command, cwd=home, stdout=log, stderr=log)


def start(folder: Path, shards: int) -> list["subprocess.Popen[bytes]"]:
    """Starts three servers for each shard, each with an empty table named `records`."""
    start_zookeeper(folder)
    servers = [start_server(folder / str(server), server) for server in range(COPIES * shards)]
    columns = ", ".join(f"{name} {kind}" for name, kind in COLUMNS.items())
    for server in range(len(servers)):
        await_port(http_port(server))
        create = CREATE_TABLE.format(columns=columns, shard=server // COPIES, server=server)
        Connection(server).query(create)
    return servers
