"""Finds the relay that tripped first in `line-fault`, and plots the event to line-fault.png."""

import matplotlib.pyplot as plt

import freezeframe

store = freezeframe.connect()
span = "2027-01-04T14:02:06.950Z", "2027-01-04T14:02:07.150Z"
event = store.range(*span, dataset="line-fault", sensors="*/relay").to_pandas()

trips = event[event["tripped"]].drop_duplicates("sensor").set_index("sensor")
first, when = trips.index[0], trips["stamp"].iloc[0]
print(f"{first} tripped first, at {when}. At that instant:")
print(store.at(when, dataset="line-fault").to_pandas()[["sensor", "current_ka", "tripped"]])
print("Digest to cite:", store.digest(when, dataset="line-fault"))

event["ms"] = (event["stamp"] - when).dt.total_seconds() * 1000
for sensor, relay in event.groupby("sensor"):
    plt.plot(relay["ms"], relay["current_ka"], "-o", markevery=[relay["tripped"].argmax()],
             label=sensor)
plt.gca().set(xlabel=f"ms after {first} tripped", ylabel="kA", title="Fault current, and each trip")
plt.legend()
plt.savefig("line-fault.png")
