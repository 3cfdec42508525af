"""Places for a tier: a folder, and real S3 servers on loopback."""

import contextlib
import ctypes
import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from harness import ROOT, eventually, pause_process, private_host

# Where `scripts/install-packages test` puts them.
SERVERS = Path(os.environ.get("FREEZEFRAME_S3_SERVERS", ROOT / "build" / "s3-servers")) / "bin"
KEY = "tester"
SECRET = "not-a-real-secret"


def program(name: str) -> str:
    found = shutil.which(name, path=f"{SERVERS}:{os.environ['PATH']}")
    if not found:
        remedy = f"needs {name}: run scripts/install-packages test"
        assert not os.environ.get("FREEZEFRAME_NEED_S3"), remedy
        pytest.skip(remedy)
    return str(found)


def exchange(one: Path, other: Path) -> None:
    """In one step, since the nodes make any folder that they find missing."""
    at_working_folder, rename_exchange = -100, 2
    assert ctypes.CDLL(None).renameat2(at_working_folder, bytes(one), at_working_folder,
                                       bytes(other), rename_exchange) == 0


class Folder:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.url = f"file://{path}"
        self.env: dict[str, str] = {}

    def close(self) -> None:
        pass

    @contextlib.contextmanager
    def down(self) -> Iterator[None]:
        """As when it is not mounted."""
        empty = Path(tempfile.mkdtemp(dir=self.path.parent))
        exchange(self.path, empty)
        yield
        exchange(self.path, empty)

    def files(self, kind: str = "history") -> list[Path]:
        """Blocks and indexes, or files of the `late` log. The oldest comes first."""
        found = self.path.glob(f"*/group-*/{kind}/*/*/*")
        return sorted((path for path in found if not path.suffix), key=lambda path: path.name)


class S3Server:
    PORT = 9000
    url = "s3://history/grid 1"

    def __init__(self, folder: Path, scheme: str = "http") -> None:
        folder.mkdir(exist_ok=True)
        self.folder = folder
        self.host = private_host()
        self.endpoint = f"{scheme}://{self.host}:{self.PORT}"
        # Nothing of the user's own may be used.
        self.env = {name: "" for name in os.environ if name.startswith("AWS_")} | {
            "AWS_ENDPOINT_URL": self.endpoint, "AWS_ACCESS_KEY_ID": KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET, "AWS_CONFIG_FILE": str(folder / "config"),
            "AWS_SHARED_CREDENTIALS_FILE": str(folder / "credentials")}

    def start(self, *command: object, **env: str) -> None:
        with open(self.folder / "server.log", "a") as log:
            self.process = subprocess.Popen(
                list(map(str, command)), stdout=log, stderr=log, cwd=self.folder,
                env={"HOME": str(self.folder), **env}, start_new_session=True)
        try:
            eventually(lambda: self.put("history"))
            # A new SeaweedFS takes one object, and then none for a while.
            for name in "history/one", "history/two":
                eventually(lambda: self.put(name, "--data-binary", "x" * 4096,
                                            "-H", "content-type: application/octet-stream"))
        except AssertionError:
            self.close()
            raise

    def put(self, path: str, *more: str) -> bool:
        return subprocess.run(
            ["curl", "--silent", "--fail", "--insecure", "--noproxy", "*", "--max-time", "20",
             "-XPUT", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{KEY}:{SECRET}",
             "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *more, f"{self.endpoint}/{path}"],
            capture_output=True).returncode == 0

    def close(self) -> None:
        self.process.kill()
        self.process.wait()

    @contextlib.contextmanager
    def down(self) -> Iterator[None]:
        """It takes connections, and answers nothing."""
        pause_process(self.process.pid)
        yield
        self.process.send_signal(signal.SIGCONT)


class Minio(S3Server):
    def __init__(self, folder: Path, tls: bool = False) -> None:
        super().__init__(folder, "https" if tls else "http")
        if tls:
            self.env["AWS_CA_BUNDLE"] = str(folder / "public.crt")
            subprocess.run(
                ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=s3",
                 "-addext", f"subjectAltName=IP:{self.host}", "-keyout", "private.key",
                 "-out", "public.crt"], cwd=folder, check=True, capture_output=True)
        self.start(program("minio"), "server", "data", "--address", f"{self.host}:{self.PORT}",
                   "--certs-dir", folder, MINIO_ROOT_USER=KEY, MINIO_ROOT_PASSWORD=SECRET,
                   MINIO_UPDATE="off", MINIO_BROWSER="off", MINIO_CALLHOME_ENABLE="off")


class Seaweed(S3Server):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.start(program("weed"), "server", "-dir=.", f"-ip={self.host}", f"-ip.bind={self.host}",
                   "-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-volume.max=32",
                   "-volume.minFreeSpace=0", "-s3", f"-s3.port={self.PORT}",
                   "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock", "-s3.port.iceberg=0",
                   AWS_ACCESS_KEY_ID=KEY, AWS_SECRET_ACCESS_KEY=SECRET, TMPDIR=str(folder),
                   WEED_MASTER_VOLUME_GROWTH_COPY_1="1")


Store = Folder | S3Server
MakeStore = Callable[[Path], Store]
