"""What `gateway` tells of its losses and its late frames is true, whatever became of its spool."""

import os
import shutil
import signal
import time

from gateways import MakeDevice, listing, wait_for_frames
from harness import Cluster, eventually
from nodes import paused
from pmu import RATE
from site_gateway import Gateway

BLOCKED = 'spool = "gateway.toml/spool"\n'  # No folder can be made there.


def test_a_stop_with_a_failing_spool_counts_its_frames_as_lost(trio: Cluster,
                                                               make_device: MakeDevice) -> None:
    device = make_device()
    gateway = Gateway(trio, BLOCKED + listing(device))
    with paused(trio):
        wait_for_frames(device, RATE)
        totals = gateway.stop()
    assert totals["lost"] >= RATE // 2 and totals["kept"] == 0


def test_a_kill_with_no_working_spool_is_reported(trio: Cluster, make_device: MakeDevice) -> None:
    """That run has left nothing in its cluster, nor on its disk."""
    device = make_device()
    env = {"STATE_DIRECTORY": str(trio.dir / "site/gateway.toml/state")}
    with paused(trio):
        gateway = Gateway(trio, listing(device), wait=False, env=env)
        wait_for_frames(device)
        heard = time.time_ns()
        wait_for_frames(device)
        gateway.kill()
    gateway = Gateway(trio, listing(device), env=env)
    gateway.stop()
    assert any(heard in span for span in gateway.lost_spans())


def test_so_is_the_removed_spool_of_a_run_that_never_reached_the_cluster(
        trio: Cluster, make_device: MakeDevice) -> None:
    device = make_device()
    with paused(trio):
        gateway = Gateway(trio, listing(device), wait=False)
        wait_for_frames(device)
        heard = time.time_ns()
        assert gateway.stop()["kept"] > 0
    shutil.rmtree(gateway.folder)
    for is_reported in True, False:
        gateway = Gateway(trio, listing(device))
        gateway.stop()
        assert any(heard in span for span in gateway.lost_spans()) == is_reported


def test_a_sighup_while_it_reads_its_file_does_not_end_it(trio: Cluster,
                                                          make_device: MakeDevice) -> None:
    text, file, draft = listing(make_device()), trio.dir / "slow.toml", trio.dir / "draft.toml"
    os.mkfifo(file)
    draft.write_text(text)
    gateway = trio.spawn("gateway", file, "--json")
    with open(file, "w") as pipe:  # It opens once the gateway reads.
        gateway.send_signal(signal.SIGHUP)
        draft.replace(file)
        pipe.write(text)
    assert gateway.stdout and "ready" in gateway.stdout.readline()


def test_its_own_pause_is_not_taken_for_a_slow_path(trio: Cluster, make_device: MakeDevice) -> None:
    trio("dataset", "set", "live", "--lateness", "2s")
    device = make_device()
    gateway = Gateway(trio, listing(device))
    with gateway.paused():
        trio("at", f"@{time.time_ns() + 10**9}", "--wait", "60s")
    eventually(lambda: "record_rejected" in gateway.log())
    assert "no setting needs a change" in gateway.log()
    assert "--lateness" not in gateway.log() + trio("status", expect=None).stdout
