"""A script takes a moved sensor on while a group that it has passed through is out."""

import pytest
from nodes import paused
from usage import MakeCluster, Script, now, place, record, rows, save

IDLE_AFTER_S = 1


@pytest.mark.parametrize("rests_s", [0, IDLE_AFTER_S + 1], ids=["goes idle", "was idle"])
def test_its_records_are_saved_by_a_script_that_is_idle_in_its_group(
        make_cluster: MakeCluster, rests_s: int) -> None:
    cluster = make_cluster(groups=3)
    cluster("replace", "--after", "never")
    cluster("dataset", "set", "live", "--lateness", "500ms")
    for group, sensor in enumerate(("moved", "later", "other")):
        place(cluster, sensor, group)
    for group in 1, 2:
        cluster("sensors", "moved", "--move-to", group)
        former = Script(cluster)
        former.keep_saving(0.5, "moved")
        former.close()
    script = Script(cluster)
    script.save("other")
    rows(cluster, "at", now(rests_s))
    with paused(cluster, 3, 4, 5):
        script.send(record("moved", time=now()))
        rows(cluster, "at", now(IDLE_AFTER_S + 2), "--sensors", "other")
        assert script.answer()["status"] == "saved"
    rows(cluster, "at", save(cluster, "later"))
