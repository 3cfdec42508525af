"""A network or a host name of its own, for the processes that a test starts within a block."""

import contextlib
import ctypes
import socket
import subprocess
from collections.abc import Iterator

import pytest

FLAGS = {"net": 0x40000000, "uts": 0x04000000}


@contextlib.contextmanager
def _unshared(kind: str) -> Iterator[None]:
    libc = ctypes.CDLL(None)
    with open(f"/proc/thread-self/ns/{kind}") as former:
        if libc.unshare(FLAGS[kind]) != 0:
            pytest.skip("needs namespaces")
        try:
            yield
        finally:
            returned = libc.setns(former.fileno(), FLAGS[kind])
            assert returned == 0


@contextlib.contextmanager
def own_network() -> Iterator[None]:
    with _unshared("net"):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        yield


@contextlib.contextmanager
def dropping(*matches: str) -> Iterator[None]:
    """The packets that are sent and fit any of these, in nftables' words. Only in `own_network`."""
    rules = "".join(f"{match} drop; " for match in matches)
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
        f"table ip cut {{ chain out {{ type filter hook output priority 0; {rules} }}; }}\n"))
    yield
    subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)


@contextlib.contextmanager
def host_named(name: str) -> Iterator[None]:
    with _unshared("uts"):
        socket.sethostname(name)
        yield
