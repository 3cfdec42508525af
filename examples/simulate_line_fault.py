"""Makes the archive `line-fault`: a short circuit on a line through five substations.

Each relay samples 1,000 times a second, on a phase of its own. It trips sooner the more current it
sees, so the one nearest the fault trips first.
"""

import numpy as np
import pandas as pd

import freezeframe

KILOMETRES = {"alder": 0, "birch": 38, "cedar": 71, "dogwood": 115, "elm": 185}
FAULT_KILOMETRE, FAULT_MS, CLEARED_MS = 80, 100, 190
START = pd.Timestamp("2027-01-04T14:02:06.900Z")

random = np.random.default_rng(7)
relays = []
for station, kilometre in KILOMETRES.items():
    ms = np.arange(300) + random.uniform()
    fault_ka = 400 / (25 + abs(kilometre - FAULT_KILOMETRE))
    trip_ms = FAULT_MS + 8 + 180 / fault_ka
    faulted = (ms >= FAULT_MS) & (ms < min(trip_ms + 25, CLEARED_MS))
    noise = random.gamma(2, 0.02, len(ms))
    relays.append(pd.DataFrame({
        "sensor": f"{station}/relay",
        "time": START + pd.to_timedelta((ms * 1e6).astype(int)),
        "current_ka": np.where(faulted, fault_ka, 0.6 * (ms < FAULT_MS)) + noise,
        "tripped": ms >= trip_ms,
    }))

freezeframe.connect().import_table(pd.concat(relays), dataset="line-fault")
