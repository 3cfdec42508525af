"""The Debian packages, unpacked outside the checkout, run the main job."""

import json
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import PROGRAM, ROOT, private_host


def output_of(*command: object, input: str = "") -> str:
    done = subprocess.run(list(map(str, command)), input=input, capture_output=True, text=True,
                          cwd="/", env={"PATH": "/usr/bin:/bin"})
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.fixture(scope="module")
def root(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("packages")
    output_of("cpack", "--config", PROGRAM.parent / "CPackConfig.cmake", "-B", folder)
    packages = sorted(folder.glob("*.deb"))
    assert [file.name.split("_")[0] for file in packages] == ["freezeframe", "libfreezeframe-dev"]
    for package in packages:
        output_of("dpkg-deb", "--extract", package, folder / "root")
    return folder / "root"


@pytest.fixture
def cluster_file(root: Path, tmp_path: Path) -> Iterator[Path]:
    local = (root / "usr/bin/freezeframe", "local")
    output_of(*local, "up", "--dir", tmp_path, "--groups", 1, "--tls", "--host", private_host())
    yield tmp_path / "cluster.toml"
    output_of(*local, "down", "--dir", tmp_path)


def test_the_program_and_the_cmake_package_run_the_main_job(
        root: Path, cluster_file: Path, tmp_path: Path) -> None:
    project = shutil.copytree(ROOT / "examples" / "cpp", tmp_path / "project")
    output_of("cmake", "-G", "Ninja", "-S", project, "-B", project / "build",
              f"-DCMAKE_PREFIX_PATH={root}/usr")
    output_of("cmake", "--build", project / "build")
    output_of(root / "usr/bin/freezeframe", "write", "--cluster", cluster_file,
              input='{"sensor": "relay-7", "values": {"tripped": 1}}')  # As in the README.
    assert output_of(project / "build" / "trip", cluster_file) == "feeder-3/relay 812.5\n"
    picture = output_of(root / "usr/bin/freezeframe", "at", "now", "--format", "json", "--wait",
                        "60s", "--cluster", cluster_file)
    assert json.loads(picture)["records"][1]["values"] == {"current": 812.5}


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed")
def test_systemd_accepts_the_units(root: Path, tmp_path: Path) -> None:
    units = shutil.copytree(root / "usr/lib/systemd/system", tmp_path / "units")
    for unit in units.glob("*.service"):
        unit.write_text(unit.read_text().replace("=/usr/bin/", f"={root}/usr/bin/"))
    checked = subprocess.run(["systemd-analyze", "verify", "--man=no", *units.glob("*.service")],
                             capture_output=True, text=True)
    assert checked.returncode == 0 and "freezeframe" not in checked.stderr, checked.stderr


def test_the_program_gets_the_system_s_fixes(root: Path) -> None:
    libraries = output_of("ldd", root / "usr/bin/freezeframe")
    assert "libssl.so" in libraries and "libc.so" in libraries
    needs = output_of("dpkg-deb", "--field", next(root.parent.glob("freezeframe_*.deb")), "Depends")
    assert "libssl3" in needs and "libc6" in needs
