"""A change of names or tags holds up no class while another is down."""

from harness import Cluster, eventually
from known_bugs import known_bug
from triggering import add, await_firings, pulse
from usage import group_of, now, picture, record, rows, write


def with_a_class_down(cluster: Cluster) -> None:
    """`a` is quick, and `far` is remote, with a new tag. `moved` was quick, and is remote."""
    for name in "quick", "remote":
        cluster("dataset", "set", "live", "--class", name, "--lateness", "50ms")
    write(cluster, record("a", 0), record("moved", 0), args=["--class", "quick"])
    write(cluster, record("far", 0), args=["--class", "remote"])
    cluster("sensors", "moved", "--move-to-class", "remote")
    add(cluster, "v > 5", "0s", "0s", "--class", "quick")
    cluster("dataset", "set", "live", "--retention", "1h", "--yes")
    for node in 3, 4:
        assert (cluster.data_dir(node) / f"group-{group_of(cluster, 'far')}").exists()
        cluster.kill(node)
    cluster.spawn("sensors", "far", "--add", "v", "--tag", "note=outage")
    eventually(lambda: "outage" in cluster("audit").stdout)


def quick_names(cluster: Cluster, *args: str) -> list[str]:
    return [each["sensor"] for each in picture(cluster, now(), "--class", "quick", *args)]


def test_a_healthy_class_goes_on_through_changes_to_either(cluster: Cluster) -> None:
    with_a_class_down(cluster)
    start = now()
    assert quick_names(cluster, "--sensors", "a*") == ["a"]
    cluster("sensors", "a", "--rename", "b")
    assert quick_names(cluster) == ["b"]
    await_firings(cluster, [pulse(cluster, "b")])
    assert len(rows(cluster, "events", start, now(), "--class", "quick", "--where", "v > 5")) == 2


def test_a_change_that_needs_both_is_refused(cluster: Cluster) -> None:
    with_a_class_down(cluster)
    for change in ("moved", "--tag", "note=outage"), ("far", "--class", "quick"):
        assert "nothing was changed" in cluster("sensors", *change, "--add", "v", expect=5).stderr
    assert quick_names(cluster, "--sensors", "*") == ["a"]


@known_bug("a sensor that has changed class is in neither picture until it reports again",
           fails_at="assert sum(")
def test_a_silent_sensor_is_in_one_classs_picture_after_its_move(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--class", "remote", "--lateness", "50ms")
    write(trio, record("breaker", True))
    trio("sensors", "breaker", "--move-to-class", "remote")
    at = now(1)
    assert sum(len(picture(trio, at, "--class", name)) for name in ("default", "remote")) == 1
