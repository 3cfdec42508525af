"""What a spool holds for a dataset that is gone can be imported."""

from pathlib import Path

import pytest
from gateways import MakeDevice, listing, number_of, wait_for_frames
from harness import Cluster, eventually
from nodes import kill_nodes, paused, start_again_with_nothing
from pmu import Device, Layout
from scripted_pmu import Counting, magnitude
from site_gateway import Gateway, final_records
from test_arrivals import send_for, start_in_an_outage
from usage import picture, rows, sleep_until


def strand(cluster: Cluster, *devices: Device) -> tuple[Path, set[int]]:
    """Gives the spool, and reports that only it has."""
    gateway = Gateway(cluster, listing(*devices))
    with paused(cluster):
        first = len(devices[0].sent)
        wait_for_frames(devices[0], 40)
        heard = set(devices[0].sent[first + 5:first + 30])
        assert gateway.stop()["kept"] > 0
    return gateway.spool_files().pop().parent.parent, heard


@pytest.mark.parametrize("history", ["dropped", "dropped, with no copy", "started again"])
def test_it_amends_the_next_dataset_and_no_twin_gets_its_frames(
        trio: Cluster, make_device: MakeDevice, history: str) -> None:
    one, twin = make_device(), make_device()
    twin.state = (Layout(volts_per_bit=2), 0)
    spool, heard = strand(trio, one)
    if history == "started again":
        kill_nodes(trio, *trio.nodes)
        start_again_with_nothing(trio)
    else:
        trio("dataset", "drop", "live", "--yes")
        trio("dataset", "create", "live")
    if history == "dropped, with no copy":  # As 0.6.0 left it.
        next(spool.glob("*.catalogue")).unlink()
    Gateway(trio, listing(twin), "elsewhere").stop()  # It takes the name.
    gateway = Gateway(trio, listing(one))
    eventually(lambda: "import" in gateway.log())

    added = trio.json("import", spool, "--amend", "live", "--json")
    again = trio.json("import", spool, "--amend", "live", "--json")
    gateway.stop()

    assert added["already_saved"] == 0 and again["already_saved"] == again["rows"] == added["rows"]
    found = [each for each in final_records(trio, "--with-late") if number_of(each) in heard]
    assert sorted(map(number_of, found)) == sorted(heard)
    assert all((each["sensor"], each["values"]["VA.mag"]) == ("North~2", number_of(each) % 0x10000)
               for each in found)


def test_a_damaged_one_with_no_catalogue_at_all_makes_an_archive(
        trio: Cluster, make_device: MakeDevice) -> None:
    spool, heard = strand(trio, make_device())
    kill_nodes(trio, *trio.nodes)
    start_again_with_nothing(trio)
    next(spool.glob("*.catalogue")).unlink()
    largest = max(spool.rglob("*.spool"), key=lambda file: file.stat().st_size)
    largest.write_bytes(b"not an entry" * 9 + largest.read_bytes())

    said = trio("import", spool, "--dataset", "kept").stdout
    assert "1 damaged" in said and "numbered" in said
    assert heard <= set(map(number_of, rows(trio, "range", "@1", "now", "--dataset", "kept")))


@pytest.mark.parametrize("how, dataset", [("--amend", "live"), ("--dataset", "kept")])
def test_no_picture_shows_an_early_frame_or_one_that_repeats_a_time(
        trio: Cluster, counting: Counting, how: str, dataset: str) -> None:
    """The run never reaches the cluster, so it has judged none of them."""
    first = Gateway(trio, listing(counting))
    with paused(trio):
        first.stop()
        second = start_in_an_outage(trio, counting, listing(counting))
        second.wait_until_ready()
        since = len(counting.sent)
        send_for(counting, 10)
        counting.send_again(5)
        early = counting.send_one_ahead(1)
        counting.hush()
        second.stop()
    trio("dataset", "drop", "live", "--yes")
    trio("dataset", "create", "live")
    sleep_until(counting.time_of(early), 0.1)

    said = trio("import", second.folder / "spool", how, dataset).stdout
    assert "1 records came before their own times" in said
    view = "--with-late", "--dataset", dataset
    found = {place for place in map(magnitude, final_records(trio, *view)) if place >= since}
    assert found == set(range(since, len(counting.sent))) - {early}
    for repeat in counting.wild[:5]:
        shown = picture(trio, counting.time_of(repeat), *view)
        assert list(map(magnitude, shown)) == [counting.sent.index(counting.sent[repeat])]
