"""A gateway that has run before listens to its devices while its credential is renewed."""

import shutil
from collections.abc import Callable

from gateways import MakeDevice, assert_all_kept, listing, wait_for_frames
from harness import Cluster, eventually
from site_gateway import Gateway
from usage import MakeCluster, Script


def test_a_run_whose_credential_is_unfit_keeps_its_frames(make_cluster: Callable[..., Cluster],
                                                          make_device: MakeDevice) -> None:
    cluster, device = make_cluster(groups=1, tls=True), make_device()
    Gateway(cluster, listing(make_device(station="South"))).stop()
    credential = cluster.dir / "north.pem"
    cluster("cert", "guest", "--role", "reader")
    shutil.copy(cluster.dir / "certs/guest.pem", credential)
    gateway = Gateway(cluster, listing(device), wait=False,
                      env={"FREEZEFRAME_CERT": str(credential)})
    eventually(lambda: "cluster_unreachable" in gateway.log(), 30)
    wait_for_frames(device)
    until = len(device.sent)
    cluster("cert", "north", "--role", "writer")
    (cluster.dir / "certs/north.pem").replace(credential)
    assert_all_kept(cluster, device, until)


def test_status_tells_of_an_expiry_on_any_machine(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, tls=True)
    cluster("cert", "north", "--role", "writer", "--days", 1, "--out", own := cluster.dir / "n.pem")
    assert "cannot see" not in cluster("status").stdout
    (cluster.dir / "certs/issued.txt").unlink()
    assert "cannot see when the credential" in cluster("status").stdout
    Script(cluster, env=cluster.env | {"FREEZEFRAME_CERT": str(own)}).save("relay")
    eventually(lambda: "'north' expires" in cluster("status").stdout)
