"""The archive `fleet`, whose PMUs each have their own names for their channels; and `mixed`."""

from harness import Cluster
from usage import MS, SECOND, Record, import_text, write

START = 1_700_000_000 * SECOND
PERIOD = 20 * MS
PMUS = ("ash", "birch", "a-name-too-long-to-inline")
REPORTS = 100
SPAN = (f"@{START - 1}", f"@{START + REPORTS * PERIOD}")
LARGE = 2**62 + 1


def save_all(cluster: Cluster, dataset: str, records: list[Record]) -> None:
    for answer in write(cluster, *records, args=("--dataset", dataset)):
        assert answer["status"] == "saved", answer


def load_fleet(cluster: Cluster) -> None:
    """The magnitude in report n of PMU p is 1000 p + n."""
    cluster("dataset", "create", "fleet", "--archive")
    units = [{f"B{p}_VA.mag": "kV", f"B{p}_VA.angle": "rad", f"B{p}_F": "Hz"} for p in range(3)]
    save_all(cluster, "fleet", [
        {"sensor": name, "time": f"@{START + n * PERIOD}", "units": units[p],
         "values": dict(zip(units[p], (1000 * p + n, 0.5, 50.25)))}
        for n in range(REPORTS) for p, name in enumerate(PMUS)])
    cluster("dataset", "finish", "fleet")


def load_mixed(cluster: Cluster) -> None:
    """Channels of one name have several types, and of every type some sensor lacks one."""
    cluster("dataset", "create", "mixed", "--archive")
    for name, channels in (("a", "v:float32,n:int64,on:bool,w:int16,k:int32*0.5"),
                           ("b", "v:float64,n:float64,w:uint16,V:bool")):
        cluster("sensors", name, "--add", channels, "--dataset", "mixed")
    values = {"a": {"v": 1.5, "n": LARGE, "on": True, "w": -2, "k": 3},
              "b": {"v": 0.1, "n": 2.5, "w": 65_535, "V": False}}
    times = [START + n * PERIOD for n in range(7)]
    save_all(cluster, "mixed", [{"sensor": name, "time": f"@{time}", "values": each}
                                for time in times for name, each in values.items()])
    table = "time,x,note\n" + "".join(f'{time},1,"é,""x"\n' for time in times)
    import_text(cluster, "c.csv", table, "--dataset", "mixed")
