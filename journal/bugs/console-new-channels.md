# A newly ticked sensor was not drawn

**How it showed.** After one channel was unticked, a relay that was then ticked was in neither the plot nor the summary's CSV.

**Cause.** The address lists the channels that are ticked, so any that came later were not.

**Fix.** Ticking a sensor ticks the channels that only it has.

**Test.** `test_a_newly_ticked_sensor_is_drawn_and_downloads_hold_what_is_drawn`.

**Cost.** None.

**What would not do.** The first fix still drew nothing, which showed a second fault. Summarised sensors and the rest are read apart, each read named all the ticked channels, and a read is refused if none of its sensors has one.
