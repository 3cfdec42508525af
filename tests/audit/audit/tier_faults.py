"""A tier for every dataset, which fails while other things do."""

import os
import time
from pathlib import Path

from .scene import Scene
from .site import Site

ROUND_S = 2  # A node tries its tier again this often.


def folder_of(site: Site) -> Path:
    return site.folder / "tier-files"


def _point_at(site: Site, target: Path) -> None:
    (draft := site.folder / "tier.new").symlink_to(target)
    os.replace(draft, site.folder / "tier")


def give_tiers(site: Site, datasets: list[str]) -> None:
    """The nodes evict every file as soon as they may."""
    folder_of(site).mkdir()
    _point_at(site, folder_of(site))
    for dataset in datasets:
        site.run("dataset", "set", dataset, "--tier", f"file://{site.folder.resolve()}/tier",
                 "--local-retention", "0s").check_returncode()


def has_files(site: Site) -> bool:
    return any(folder_of(site).glob("*/*/history/*/*/*.read"))


def lose_tier(scene: Scene) -> None:
    """Every call to it fails for a while."""
    site = scene.site
    with site.turn("tier"):
        site.note("the tier is down")
        _point_at(site, Path(os.devnull))
        time.sleep(scene.draw.uniform(1, 5))
        _point_at(site, folder_of(site))
        site.note("the tier is back")
        time.sleep(2 * ROUND_S)
