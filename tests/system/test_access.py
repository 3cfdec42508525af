"""Where a port may open, what revokes a credential, and the finer points of HTTP and TLS."""

import email.utils
import http.client
import shutil
import socket
import ssl
import subprocess
import time
from collections.abc import Callable

import pytest
from harness import PATIENCE_S, Cluster, eventually
from namespaces import own_network
from served import PORT, Site

DENIED, UNSAFE = 6, 8


@pytest.fixture
def secured(make_cluster: Callable[..., Cluster]) -> Cluster:
    return make_cluster(groups=1, tls=True)


def wait_until_listening(process: subprocess.Popen[str]) -> None:
    stream = process.stdout if "--c37118" in str(process.args) else process.stderr
    assert stream and ":47" in stream.readline()


def is_open(host: str, port: int) -> bool:
    with socket.socket() as client:
        return client.connect_ex((host, port)) == 0


@pytest.mark.parametrize("tls", [False, True])
def test_publish_listens_beyond_loopback_only_when_told(
        make_cluster: Callable[..., Cluster], tls: bool) -> None:
    with own_network():
        cluster = make_cluster(groups=1, tls=tls)
        cluster("sensors", "a", "--add", "n")
        publish = ("publish", "--rate", 50, "--nominal-hz", 50, "--c37118")
        for everywhere in "0.0.0.0", "[::]", "0":
            assert "--insecure" in cluster(*publish, everywhere, expect=UNSAFE, timeout=20).stderr
        wait_until_listening(cluster.spawn(*publish, "0.0.0.0:4712", "--insecure"))
        cluster.file.write_text("insecure = true\n" + cluster.file.read_text())
        wait_until_listening(cluster.spawn(*publish, "0.0.0.0:4713"))
        assert is_open("127.0.0.2", 4712) and is_open("127.0.0.2", 4713)


def test_a_host_name_opens_only_its_own_address(make_cluster: Callable[..., Cluster]) -> None:
    name = socket.gethostname()
    with own_network():
        try:
            own = {str(each[4][0]) for each in socket.getaddrinfo(name, 0)}
        except OSError:
            own = set()
        if name == "localhost" or not any(host.startswith("127.") for host in own):
            pytest.skip("needs a host name that means loopback")
        cluster = make_cluster(groups=1, tls=True)
        cluster("sensors", "a", "--add", "n")
        wait_until_listening(cluster.spawn("publish", "--rate", 50, "--nominal-hz", 50,
                                           "--c37118", f"{name}:4712"))
        wait_until_listening(cluster.spawn("serve", "--listen", f"{name}:4713"))
        for port in 4712, 4713:
            assert any(is_open(host, port) for host in own) and not is_open("127.9.9.9", port)


def issue(cluster: Cluster, name: str) -> tuple[int, dict[str, str]]:
    """Gives its serial number, and an environment that uses it."""
    path = cluster.dir / f"{name}.pem"
    cluster("cert", name, "--role", "reader", "--out", path)
    listed = cluster.json("cert", "--list", "--json")["credentials"]
    serial, = (each["serial"] for each in listed if each["name"] == name)
    return int(serial, 16), {"FREEZEFRAME_CERT": str(path)}


def test_each_spelling_of_a_serial_number_revokes(secured: Cluster) -> None:
    spellings: list[Callable[[int], str]] = [
        hex, str, lambda n: f"{n} ({n:#x})", lambda n: f"serial={n:016X}",
        lambda n: n.to_bytes(9, "big").hex(":"), lambda n: n.to_bytes(8, "big").hex(" ")]
    _, spared = issue(secured, "spared")
    revoked = []
    by_hand = []
    for number, spell in enumerate(spellings):
        serial, env = issue(secured, f"by-hand-{number}")
        by_hand.append(f'"{spell(serial)}",')
        serial, other = issue(secured, f"by-command-{number}")
        secured("cert", "--revoke", spell(serial))
        revoked += [env, other]
    secured.file.write_text(
        secured.file.read_text().replace("revoked = [", "revoked = [" + "".join(by_hand)))
    listed = secured.json("cert", "--list", "--json")["credentials"]
    assert all(each["revoked"] == each["name"].startswith("by-") for each in listed)
    for env in revoked[:2]:
        eventually(lambda: secured("sensors", env=env, expect=None).returncode == DENIED)
    secured("sensors", env=spared)


def test_a_revocation_of_nothing_is_never_silent(secured: Cluster) -> None:
    for wrong in "", "0x12g4", "12 (0x13)", "certs/gone.pem":
        said = secured("cert", "--revoke", wrong, expect=1).stderr
        assert "nothing is revoked" in said and "`revoked`" not in said
    sound = secured.file.read_text()
    try:
        for wrong in "", "0x12g4", "12 (0x13)", "certs/gone.pem":
            secured.file.write_text(f'revoked = ["{wrong}"]\n{sound}')
            done = secured("status", expect=None)
            assert done.returncode != 0 and "cluster.toml:1" in done.stderr
            assert "would revoke nothing" in done.stderr
        secured.file.write_text(f'revoked = ["3F9A61C07B2D44EO"]\n{sound}')
        assert "matches no credential" in secured("cert", "--list").stderr
    finally:
        secured.file.write_text(sound)


def test_answers_have_a_date_and_an_end_and_take_a_whole_url(secured: Cluster) -> None:
    Site(secured)
    context = ssl.create_default_context(cafile=secured.dir / "certs/ca.pem")
    context.load_cert_chain(secured.dir / "certs/reader.pem")
    context.check_hostname = False
    context.options &= ~getattr(ssl, "OP_IGNORE_UNEXPECTED_EOF", 0)
    for port in PORT, secured.PORT:
        for target, status in (("/metrics", 200), (f"https://{secured.host}:{port}/metrics", 200),
                               ("ftp://elsewhere/metrics", 400), ("metrics", 400), ("a:>", 400),
                               ("http://>", 400), ("http://", 400)):
            with context.wrap_socket(socket.create_connection((secured.host, port), PATIENCE_S),
                                     suppress_ragged_eofs=False) as link:
                link.sendall(f"GET {target} HTTP/1.1\r\nConnection: close\r\n\r\n".encode())
                answer = b"".join(iter(lambda: link.recv(1 << 16), b"")).decode()
            first, *lines = answer.split("\r\n\r\n")[0].split("\r\n")
            assert int(first.split()[1]) == status
            date = dict(line.split(": ", 1) for line in lines)["Date"]
            sent = email.utils.parsedate_to_datetime(date)
            assert email.utils.format_datetime(sent, usegmt=True) == date
            assert abs(sent.timestamp() - time.time()) < 600


def test_a_whole_url_does_not_get_round_the_check_of_the_host(trio: Cluster) -> None:
    Site(trio)
    connection = http.client.HTTPConnection(trio.host, PORT, timeout=PATIENCE_S)
    connection.request("GET", "http://rebound.example/v1/status", headers={"Host": "localhost"})
    assert connection.getresponse().status == 403


@pytest.mark.skipif(not shutil.which("openssl"), reason="needs openssl")
def test_a_long_stream_gets_new_keys(secured: Cluster) -> None:
    secured("write", input='{"sensor": "a", "values": {"n": 1}}\n')
    Site(secured)
    count = 70_000
    certs, messages = secured.dir / "certs", secured.dir / "messages"
    done = subprocess.run(
        ["openssl", "s_client", "-quiet", "-msg", "-msgfile", messages, "-connect",
         f"{secured.host}:{PORT}", "-CAfile", certs / "ca.pem", "-cert", certs / "reader.pem"],
        input=f"GET /v1/watch?rate=1000&from=now-80s&count={count}&format=raw HTTP/1.1\r\n"
              "Connection: close\r\n\r\n".encode(), capture_output=True, timeout=PATIENCE_S)
    assert done.returncode == 0 and done.stdout.endswith(b"\r\n0\r\n\r\n"), done.stdout[-300:]
    assert "KeyUpdate" in messages.read_text()
