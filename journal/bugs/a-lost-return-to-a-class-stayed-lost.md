# A lost move back to a former class stayed lost

**Who found it.** An independent test of the core.

**How it showed.** A sensor went to a slow class, came back, and went there again. The directory lost the last change, and never took it back. The next writer moved the sensor to the default class, where its records were `late`.

**Cause.** A move counted as lost only if the catalogue had never listed its group for that sensor.

**Fix.** The moves that the groups have made are matched in order against the catalogue's list. One that is left over is lost if its group's version of the labels is ahead of the catalogue's.

**Not taken.** Counting every move that is left over. A writer with an old catalogue can move a sensor back, and the directory would then undo an operator's change. So a lost return to a former group of the same class is still not taken back, which changes no answer.

**Test.** `test_so_does_one_to_a_class_that_the_sensor_had_been_in`.

**Cost.** None.

**What was left.** A move that was not stable yet [was never seen](a-lost-move-stayed-hidden.md).
