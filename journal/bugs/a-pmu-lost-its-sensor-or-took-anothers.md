# A PMU was dropped for a former sensor's retirement, or took its twin's sensor

**Who found it.** An independent test of devices.

**How it showed.** An operator retired a PMU's spent sensor, as the manual advises. At the PMU's next change of channels, all its frames were counted as `retired`.
Apart from that, naming the older of two like PMUs, or swapping their names, put both devices' values in one sensor.

**Causes.** "Is this PMU retired?" went by the sensor with the highest number in its name. And a sensor whose device had got another name was free for any like PMU.

**Fix.** A PMU that has changed is dropped only if all its sensors at that address are retired. One that changes back to a retired sensor's channels while it is being recorded gets a new sensor.
A sensor whose device is still listed is no other PMU's, unless `formerly` says so.

**Cost.** Swapped names give `west~2` and `east~2`. A PMU that has an old sensor which is not retired is recorded again when it changes.

**What is left.** A PMU that changes back to a retired sensor's channels while no gateway runs cannot be told from one whose present sensor was retired.

**Test.** `test_sensor_choice.py`.
