"""The two ways to ask one question: by a command, and of `serve`. They must give the same bytes."""

import contextlib
import http.client
import json
import re
import socket
import subprocess
import urllib.parse
from collections.abc import Iterator
from typing import NamedTuple

from .jobs import wait_for
from .record import EXPIRED, UNAVAILABLE, UNSTABLE, WINDOWS, Read, Record
from .site import HUB, PATIENCE_S, Client, private_host
from .values import nanos

COMMANDS = {"picture": "at", "raw": "at"}
HTTP_PORT = 7380
EXIT_CODES = {409: UNSTABLE, 410: EXPIRED, 503: UNAVAILABLE}  # Any other status stands as it is.


class Answer(NamedTuple):
    code: int
    printed: bytes
    error: str
    revision: int | None = None
    noticed: int | None = None


def _instants(read: Read) -> dict[str, str]:
    if read.kind not in ("range", "summary", "late", "gaps"):
        return {"t": f"@{read.end}"}
    whole_log = read.kind == "late" and not read.start
    return {} if whole_log else {"t0": f"@{read.start}", "t1": f"@{read.end}"}


def _options(dataset: str, read: Read) -> dict[str, object]:
    options = {"dataset": dataset, "wait": f"{round(read.wait_s * 1000)}ms",
               "format": "raw" if read.kind == "raw" else "json",
               "points": WINDOWS if read.kind == "summary" else None, "all": read.kind == "late",
               "sensors": f"{read.prefix}*" if read.prefix else None, "replica": read.replica,
               "class": read.of_class or None,
               "with_late": read.with_late, "revision": read.revision and f"@{read.revision}"}
    if read.kind == "digest":
        del options["format"]
    return {name: value for name, value in options.items()
            if value is not None and value is not False}


def ask_by_command(client: Client, dataset: str, read: Read) -> Answer:
    flags = [f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}")
             for name, value in _options(dataset, read).items()]
    done = client.run(COMMANDS.get(read.kind, read.kind), *_instants(read).values(), *flags,
                      *["--json"] * (read.kind == "digest"))
    said = done.stderr.decode()
    revision = re.search(r"at revision (\S+)", said)
    count = re.search(r"(\d+) sensors? had late records", said)
    return Answer(done.returncode, done.stdout, said[-400:] if done.returncode else "",
                  nanos(revision[1]) if revision else None,
                  None if "not checked for late" in said else int(count[1]) if count else 0)


def ask_by_http(server: str, dataset: str, read: Read) -> Answer:
    query = urllib.parse.urlencode({**_instants(read), **_options(dataset, read)})
    connection = http.client.HTTPConnection(server, HTTP_PORT, timeout=3 * PATIENCE_S)
    with contextlib.closing(connection):
        connection.request("GET", f"/v1/{COMMANDS.get(read.kind, read.kind)}?"
                           + query.replace("=True", "=true"))
        response = connection.getresponse()
        try:
            body = response.read()
        except http.client.IncompleteRead as cut:
            return Answer(UNAVAILABLE, cut.partial[:cut.partial.rfind(b"\n") + 1], "it was cut")
    if response.status != 200:
        refusal = json.loads(body)
        return Answer(EXIT_CODES.get(response.status, response.status), b"",
                      f"{refusal['error']}: {refusal['message']}")
    revision = response.getheader("Freezeframe-Revision")
    count = response.getheader("Freezeframe-Sensors-With-Late-Records", "0")
    return Answer(0, body, "", nanos(revision) if revision else None,
                  None if count == "unknown" else int(count))


@contextlib.contextmanager
def serving(client: Client, record: Record) -> Iterator[str]:
    """One `serve` runs through every fault."""
    with client.spawn(HUB, "serve", "--listen", host := private_host(), "--port", HTTP_PORT,
                      stdout=subprocess.DEVNULL) as process:
        try:
            wait_for(record, "`serve`", lambda: is_listening(host, HTTP_PORT))
            yield host
            if process.poll() is not None:
                record.troubles.append(f"`serve` exited {process.returncode}")
        finally:
            process.kill()


def is_listening(host: str, port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((host, port)) == 0
