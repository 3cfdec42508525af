"""The Debian packages, unpacked outside the checkout, run the main job."""

import contextlib
import filecmp
import json
import os
import re
import shlex
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from gateways import MakeDevice, listing
from harness import PATIENCE_S, PROGRAM, ROOT, eventually, private_host

NOBODY = 65534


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


def test_the_manual_is_whole(root: Path) -> None:
    folder = root / "usr/share/doc/freezeframe"
    for page in ROOT / "README.md", ROOT / "CHANGELOG.md", *ROOT.glob("docs/*.md"):
        assert (folder / page.relative_to(ROOT)).read_text() == page.read_text()
    for unit in root.glob("usr/lib/systemd/system/*.service"):
        [named] = re.findall(r"Documentation=file:/(.*)", unit.read_text())
        assert (root / named).exists()


def test_the_sql_extension_keeps_its_footer(root: Path) -> None:
    built = PROGRAM.parent / "python/freezeframe/freezeframe.duckdb_extension"
    if not built.exists():
        pytest.skip("it was built without SQL")
    assert filecmp.cmp(built, root / "usr/lib/freezeframe" / built.name, shallow=False)


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed")
def test_systemd_accepts_the_units(root: Path, tmp_path: Path) -> None:
    units = shutil.copytree(root / "usr/lib/systemd/system", tmp_path / "units")
    for unit in units.glob("*.service"):
        unit.write_text(unit.read_text().replace("=/usr/bin/", f"={root}/usr/bin/"))
    checked = subprocess.run(["systemd-analyze", "verify", "--man=no", *units.glob("*.service")],
                             capture_output=True, text=True)
    assert checked.returncode == 0 and "freezeframe" not in checked.stderr, checked.stderr


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed")
def test_the_manual_s_edit_gives_a_gateway_raw_sockets(tmp_path: Path) -> None:
    units = shutil.copytree(ROOT / "packaging/systemd", tmp_path / "lib")
    edit = tmp_path / "etc/freezeframe-gateway@bay.service.d/override.conf"
    edit.parent.mkdir(parents=True)
    edit.write_text((ROOT / "docs/substations.md").read_text().split("```ini\n")[1].split("```")[0])
    env = {**os.environ, "SYSTEMD_LOG_LEVEL": "debug",
           "SYSTEMD_UNIT_PATH": f"{tmp_path}/etc:{units}:"}
    settings = subprocess.run(
        ["systemd-analyze", "verify", "--man=no", "freezeframe-gateway@bay.service"],
        capture_output=True, text=True, env=env).stdout
    for key in "AmbientCapabilities", "CapabilityBoundingSet":
        assert re.search(rf"{key}: cap_net_raw$", settings, re.M), settings


def test_a_node_s_unit_waits_until_the_clock_is_synchronised(tmp_path: Path) -> None:
    units = ROOT / "packaging/systemd"
    for order in "Wants", "After":
        assert re.search(rf"^{order}=.*freezeframe_clock.service",
                         (units / "freezeframe-node@.service").read_text(), re.M)
    command = (units / "freezeframe_clock.service").read_text().partition("ExecStart=-")[2]
    calls = tmp_path / "calls"
    (mock := tmp_path / "timedatectl").write_text(
        f"#!/bin/sh\n[ -e {calls} ] && echo yes || echo no\necho >> {calls}\n")
    mock.chmod(0o755)
    subprocess.run(shlex.split(command), env={"PATH": f"{tmp_path}:/usr/bin:/bin"}, check=True)
    assert calls.read_text() == "\n\n"


def test_the_program_gets_the_system_s_fixes(root: Path) -> None:
    libraries = output_of("ldd", root / "usr/bin/freezeframe")
    assert "libssl.so" in libraries and "libc.so" in libraries
    needs = output_of("dpkg-deb", "--field", next(root.parent.glob("freezeframe_*.deb")), "Depends")
    assert "libssl3" in needs and "libc6" in needs


def start_unit(root: Path, machine: Path, kind: str, instance: object) -> subprocess.Popen[bytes]:
    """Runs its command as systemd would, as a user who can write only its state."""
    units = root / "usr/lib/systemd/system"
    text = (units / f"freezeframe-{kind}@.service").read_text()
    text += (units / "freezeframe-.service.d/00-shared.conf").read_text()
    text = re.sub(r"(?<=[ =])/(?=etc|var|usr)", f"{machine}/", text.replace("%i", str(instance)))
    keys = dict(re.findall(r"(?m)^(\w+)=(.*)", text))
    env = dict([keys["Environment"].split("=")], FREEZEFRAME_REALTIME="0")
    if "StateDirectory" in keys:
        state = machine / "var/lib" / keys["StateDirectory"]
        state.mkdir(int(keys["StateDirectoryMode"], 8), parents=True)
        os.chown(state, NOBODY, NOBODY)
        env["STATE_DIRECTORY"] = str(state)
    return subprocess.Popen(keys["ExecStart"].split(), env=env, cwd="/", user=NOBODY, group=NOBODY,
                            extra_groups=[], stdout=subprocess.DEVNULL)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can become another user")
def test_the_units_commands_record_a_device_as_their_user(root: Path,
                                                          make_device: MakeDevice) -> None:
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        machine, host, device = Path(name), private_host(), make_device()
        machine.chmod(0o755)
        shutil.copytree(root / "usr/bin", machine / "usr/bin")
        program, hosts = machine / "usr/bin/freezeframe", machine / "hosts.txt"
        cluster = ("--cluster", machine / "operator/cluster.toml")
        hosts.write_text(f"{host}\n" * 3 + f"[collectors]\n{host}:7500\n")
        output_of(program, "init", hosts, *cluster)

        settings = machine / "etc/freezeframe"
        (settings / "certs").mkdir(parents=True)
        (settings / "gateway-north.toml").write_text(listing(device))
        output_of("install", "-m", 644, cluster[1], settings)
        output_of("install", "-m", 644, machine / "operator/certs/ca.pem", settings / "certs")
        for each in ("node-0", "node-1", "node-2", "collector-0", "writer"):
            output_of("install", "-m", 600, "-o", NOBODY, machine / f"operator/certs/{each}.pem",
                      settings / "certs")

        def start(kind: str, instance: object) -> subprocess.Popen[bytes]:
            process = stack.enter_context(start_unit(root, machine, kind, instance))
            stack.callback(process.kill)
            return process

        running = [start("collector", 0), *(start("node", number) for number in range(3))]
        eventually(lambda: output_of(program, "init", hosts, *cluster, "--create"))
        running.insert(0, start("gateway", "north"))
        eventually(lambda: "North" in output_of(program, "at", "now", "--wait", "60s", *cluster))
        assert "spool" not in output_of(program, "status", *cluster)
        for process in running:
            process.terminate()
            assert process.wait(PATIENCE_S) == 0
