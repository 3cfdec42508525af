"""A gateway that is pointed at a restored cluster reports a loss only if there may be one."""

import signal
from pathlib import Path

import pytest
from gateways import MakeDevice, listing, start, stop
from harness import eventually
from test_device_changes import wait_until_stored
from usage import MakeCluster


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM])
def test_only_a_kill_is_called_one(make_cluster: MakeCluster, make_device: MakeDevice,
                                   tmp_path: Path, how: signal.Signals) -> None:
    old, new, device = make_cluster(groups=1), make_cluster(groups=1), make_device()
    old("dataset", "set", "live", "--lateness", "1s")
    file, text = str(tmp_path / "gateway.toml"), f'spool = "{tmp_path}/spool"\n{listing(device)}'
    gateway = start(old, text, file)
    wait_until_stored(old, "North", device)
    old("backup", "--to", tmp_path / "vault")
    old.kill(0)
    old.kill(1)
    gateway.send_signal(how)
    gateway.wait()

    new("restore", "--from", tmp_path / "vault")
    gateway = start(new, text, file)
    wait_until_stored(new, "North", device)
    said = "killed" if how == signal.SIGKILL else "no spool for this cluster"
    eventually(lambda: said in new("status", expect=None).stdout)
    log = stop(gateway)[1]
    assert ("span_may_be_lost" in log) == (how == signal.SIGKILL)
    assert ("span_unaccounted" in log) == (how == signal.SIGTERM)
