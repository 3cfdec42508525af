# A pair saved one PMU's values in another's sensor

**Who found it.** An independent test of devices.

**How it showed.** While the directory was down, a concentrator gained two PMUs with one station name, and one gateway of the pair restarted. After a takeover, each PMU's values were saved under the other's name and IDCODE, with no sign.

**Cause.** Each gateway numbers namesakes in the order in which it has heard them. The directory skips the later registration of a name. That gateway then accepted the sensor by its source and layout alone.

**Fix.** It accepts a sensor that it meant to make only if that has all the tags, timing, installation and channels that it gave, and a known one only if the id is the same. Otherwise it chooses again, by the new catalogue.

**Test.** `test_a_pair_that_numbers_namesakes_differently_does_not_mix_them`.

**Cost.** One more step for a gateway that loses such a race.
