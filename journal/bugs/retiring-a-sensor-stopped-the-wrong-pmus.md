# Retiring a sensor stopped the wrong PMUs

**Who found it.** Independent tests of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| A PMU whose sensor was renamed and retired was recorded in a new sensor. | Retired sensors were sought only by the station's name. | They are found by station and id, as others are. |
| A PMU that was set back to a retired sensor's channels, while its gateway was off, was never recorded again. | Only a running gateway knew that the later sensor had just ended. | A later sensor that is not retired counts, unless the device still sends that one too. |
| A new substation's PMU was never recorded, if another gateway's twin at the same private address was retired. | The address alone counted. | It no longer does. |

**Not taken.** Letting any sensor that is not retired count. Retiring `NAME~2` would then not stop a PMU whose idle `NAME` was left as it is.

**Tests.** `test_retired_devices.py`.

**Cost.** A retired PMU is recorded again by a gateway that the store does not know to be the same one.
