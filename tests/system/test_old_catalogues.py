"""A command goes by the whole catalogue, and decides no change by an old one."""

import signal
import time

from gateways import MakeDevice, listing
from harness import Cluster, eventually, pause_process
from nodes import dead, settle
from python_package import freezeframe as ff
from site_gateway import Gateway
from slow_links import from_afar
from usage import MakeCluster, save


def is_retired(cluster: Cluster, name: str) -> bool:
    return bool(cluster.json("sensors", name, "--json")["sensors"][0]["retired"])


def lengthen_the_log(cluster: Cluster, pages: int) -> None:
    """Pages take a round trip each."""
    with ff.connect(cluster.file).writer() as writer:
        writer.declare([f"meter-{number}" for number in range(125 * pages)], {"v": "float32"},
                       tags={f"note-{number}": "x" * 1000 for number in range(4)})


def test_a_far_client_fetches_all_of_a_long_one(trio: Cluster) -> None:
    def lists_the_hold() -> bool:
        done = trio("hold", "list", "--cluster", far, expect=None)
        listings.append(done.stdout)
        return done.returncode == 0

    lengthen_the_log(trio, 16)
    trio("hold", "add", "now", "now", "--why", "a fault")
    listings: list[str] = []
    with from_afar(trio, 0.25) as far:
        eventually(lists_the_hold)
    assert "a fault" in listings[-1]


def test_a_far_gateway_starts_by_its_own_copy(trio: Cluster, make_device: MakeDevice) -> None:
    lengthen_the_log(trio, 32)
    text = 'slot = "site"\n' + listing(make_device())
    first = Gateway(trio, text)
    eventually(lambda: list(trio.dir.rglob("*.catalogue")))
    first.kill()
    with from_afar(trio, 0.07) as far:
        second = Gateway(trio, text, env={**trio.env, "FREEZEFRAME_CLUSTER": str(far)})
        eventually(lambda: "its own copy" in second.log())


def test_a_change_is_not_decided_while_the_directory_has_no_writer(trio: Cluster) -> None:
    save(trio, "relay")
    with dead(trio, 0, 1):
        eventually(lambda: "no writer" in trio("hold", "list").stderr)
        retiring = trio.spawn("sensors", "relay", "--retire")
        time.sleep(3)
        pause_process(retiring.pid)
    settle(trio)
    trio("sensors", "relay", "--rename", "former")
    save(trio, "relay")
    retiring.send_signal(signal.SIGCONT)
    retiring.communicate()
    assert not is_retired(trio, "former")
    assert is_retired(trio, "relay") or retiring.returncode == 5


def test_status_tells_an_old_cluster_file_from_an_outage(make_cluster: MakeCluster) -> None:
    def names_the_file() -> bool:
        said = cluster("status", "--cluster", old).stdout
        return "this cluster file lacks" in said and "has stopped" not in said

    cluster = make_cluster(groups=1, spares=2)
    old = cluster.dir / "old.toml"
    old.write_text("[[nodes]]".join(cluster.file.read_text().split("[[nodes]]")[:4]))
    for node in 0, 1:
        cluster("replace", node, "--with", node + 3)
    eventually(names_the_file)
    eventually(lambda: "cluster file" in cluster("recover", "--cluster", old, expect=8).stderr)
