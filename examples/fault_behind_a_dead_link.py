"""Three substations report to the dataset `grid` for two seconds. Then a fault begins at cedar.

Cedar's link is down by then, so its relay keeps its records in backlog.jsonl. This prints the span
and the fault's instant as shell variables.
"""

import json
import time

import freezeframe

RATE = 100
LINK_DROPS, FAULT, END = 50, 100, 200  # In reports.
REPORTS_AWAY = {"alder": 4, "birch": 2, "cedar": 0}  # How much later each sees the fault.

with freezeframe.connect().writer(dataset="grid") as writer, open("backlog.jsonl", "w") as backlog:
    writer.declare([f"{station}/relay" for station in REPORTS_AWAY], {"current": "float64"},
                   rate=RATE, units={"current": "kA"})
    start = time.time_ns()
    times = [start + report * 10**9 // RATE for report in range(END + 1)]
    for report, nanos in enumerate(times):
        time.sleep(max(0, nanos - time.time_ns()) / 1e9)
        for station, away in REPORTS_AWAY.items():
            sensor = f"{station}/relay"
            values = {"current": 12.0 - 2 * away if 0 <= report - FAULT - away < 10 else 0.6}
            if station == "cedar" and report >= LINK_DROPS:
                print(json.dumps({"sensor": sensor, "time": f"@{nanos}", "values": values}),
                      file=backlog)
            else:
                writer.append(sensor, values, time=nanos)

print(f"T0=@{times[0]} T1=@{times[END]} FAULT=@{times[FAULT]}")
