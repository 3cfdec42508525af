"""Builds the wheel for pip (PEP 517). It needs nothing from PyPI, so it works offline."""

from __future__ import annotations

import base64
import hashlib
import os
import re
import subprocess
import sys
import sysconfig
import tempfile
import zipfile
from collections.abc import Mapping
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
VERSION = re.findall(r"freezeframe VERSION (\S+)", (ROOT / "CMakeLists.txt").read_text())[0]
METADATA = f"""\
Metadata-Version: 2.1
Name: freezeframe
Version: {VERSION}
Summary: An exact, never-changing picture of every sensor at any instant
License: Apache-2.0
Requires-Python: >=3.9
Requires-Dist: numpy>=1.22
Provides-Extra: pandas
Requires-Dist: pandas; extra == "pandas"
Provides-Extra: arrow
Requires-Dist: pyarrow; extra == "arrow"
"""


def _compile(build: Path) -> None:
    subprocess.run([ROOT / "scripts/install-packages", "build"], check=True)
    options = [f"-DPython_EXECUTABLE={sys.executable}", "-DFREEZEFRAME_TESTS=OFF"]
    subprocess.run(["cmake", "-S", ROOT, "-B", build, "-G", "Ninja", *options], check=True)
    jobs = str(len(os.sched_getaffinity(0)))
    subprocess.run(["cmake", "--build", build, "--target", "_native", "-j", jobs], check=True)


def _record(name: str, content: bytes) -> str:
    digest = base64.urlsafe_b64encode(hashlib.sha256(content).digest()).rstrip(b"=")
    return f"{name},sha256={digest.decode()},{len(content)}\n"


def _pack(package: Path, folder: Path) -> str:
    python = f"cp{sys.version_info.major}{sys.version_info.minor}"
    tag = f"{python}-{python}-{re.sub('[-.]', '_', sysconfig.get_platform())}"
    native = package / f"_native{sysconfig.get_config_var('EXT_SUFFIX')}"
    sources = [path for path in package.iterdir() if path.suffix in (".py", ".pyi", ".typed")]
    files = {f"freezeframe/{path.name}": path.read_bytes() for path in sorted([native, *sources])}

    info = f"freezeframe-{VERSION}.dist-info"
    files[f"{info}/LICENSE"] = (ROOT / "LICENSE").read_bytes()
    files[f"{info}/METADATA"] = METADATA.encode()
    files[f"{info}/WHEEL"] = (
        f"Wheel-Version: 1.0\nGenerator: freezeframe\nRoot-Is-Purelib: false\nTag: {tag}\n".encode()
    )
    record = "".join(_record(name, content) for name, content in files.items())
    files[f"{info}/RECORD"] = f"{record}{info}/RECORD,,\n".encode()

    name = f"freezeframe-{VERSION}-{tag}.whl"
    with zipfile.ZipFile(folder / name, "w", zipfile.ZIP_DEFLATED) as wheel:
        for member, content in files.items():
            wheel.writestr(member, content)
    return name


def build_wheel(
    wheel_directory: str, config_settings: Mapping[str, str] | None = None,
    metadata_directory: str | None = None
) -> str:
    """With `--config-settings built=DIR`, packs what `make` has already built there."""
    if built := (config_settings or {}).get("built"):
        return _pack(Path(built, "python/freezeframe"), Path(wheel_directory))
    with tempfile.TemporaryDirectory() as build:
        _compile(Path(build))
        return _pack(Path(build, "python/freezeframe"), Path(wheel_directory))


def build_sdist(sdist_directory: str, config_settings: Mapping[str, str] | None = None) -> str:
    stem = f"freezeframe-{VERSION}"
    archive = Path(sdist_directory, f"{stem}.tar.gz").resolve()
    subprocess.run(
        ["git", "archive", f"--prefix={stem}/", f"--add-virtual-file={stem}/PKG-INFO:{METADATA}",
         "-o", archive, "HEAD"],
        cwd=ROOT, check=True,
    )
    return archive.name
