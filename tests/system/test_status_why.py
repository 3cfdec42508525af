"""`status --why`, the nodes' metrics and the console say who held the frontier back."""

import json
import re
from typing import Any

from browser import chromium
from gateways import MakeDevice, listing
from harness import Cluster, eventually
from nodes import dead, page
from served import Site
from site_gateway import Gateway
from usage import import_text


def silence_one_of_two(cluster: Cluster, make_device: MakeDevice) -> None:
    cluster("dataset", "set", "live", "--lateness", "2s")
    north, south = make_device(), make_device(station="South")
    Gateway(cluster, 'give_up_after = "never"\n' + listing(north, south))
    south.skip = 10**9


def blames_south(ranking: Any) -> Any:
    first = ranking["holders"][:1]
    return first and first[0]["name"] == "South" and first[0]["share"] > 0.5 and (
        first[0]["mean_lag_ms"] > 1900) and ranking


def test_it_ranks_a_silent_sensor_first(trio: Cluster, make_device: MakeDevice) -> None:
    silence_one_of_two(trio, make_device)
    ranking = eventually(lambda: blames_south(trio.json("status", "--why", "2s", "--json")))
    first = ranking["holders"][0]
    assert (first["kind"], first["group"]) == ("sensor", 0) and "has not reported" in first["why"]
    assert round(sum(each["share"] for each in ranking["histogram"]), 6) == 1
    assert re.search(r"South +sensor +0 +[\d.]+%", trio("status", "--why", "1h").stdout)

    counts = {bound: float(count) for bound, count in re.findall(
        r'freezeframe_frontier_lag_sampled_seconds_bucket{group="0",le="(.*)"} (.*)',
        page(trio, 0, "/metrics")[1])}
    assert list(counts.values()) == sorted(counts.values()) and counts["+Inf"] > 0


def test_it_needs_no_majority_and_names_a_replica(trio: Cluster, make_device: MakeDevice) -> None:
    Gateway(trio, listing(make_device()))
    site = Site(trio)
    site.get("status")
    with dead(trio, 1, 2):
        eventually(lambda: [(each["kind"], each["name"]) for each in json.loads(
            site.get("status", why="2s"))["holders"][:1]] in ([("replica", "node 1")],
                                                              [("replica", "node 2")]))
        assert trio.json("status", "--why", "1m", "--json")["holders"]


def test_it_refuses_what_it_cannot_say(trio: Cluster) -> None:
    for span in ("0s", "2h", "soon"):
        assert "from 1s to 1h" in trio("status", "--why", span, expect=2).stderr
    import_text(trio, "a.csv", "time,v\n2020-01-01T00:00:00Z,1\n", "--dataset", "old")
    assert "archive" in trio("status", "--why", "1m", "--dataset", "old", expect=2).stderr


def test_the_console_shows_the_same(trio: Cluster, make_device: MakeDevice) -> None:
    silence_one_of_two(trio, make_device)
    site = Site(trio)
    with chromium() as console:
        console.open(site.url, tab="cluster")
        eventually(lambda: console.texts("#holders td"))
        console.find("#why-span [value='10s']").click()
        eventually(lambda: console.texts("#holders td")[:2] == ["South", "sensor"])
        eventually(lambda: any("%" in each and each.endswith("5 s")
                               for each in console.texts("#lag-histogram > div")))
        assert "why=10s" in console.find("[data-download=why]").get_attribute("href")
        assert [each for each in console.driver.get_log("browser")
                if each["source"] != "network"] == []
