# A new sensor stalled every picture for six seconds

**How it showed.** The directory's writer could not reach one group, and all else worked. A script sent timed records of new sensors, and a `watch` of the whole dataset lagged by 5.8 s.

**Who found it.** A tester. It came with the listing of ids, and no release has it.

**Cause.** The replicas left the sensor out of the claim until their listing lapsed, seven seconds after they were last told. Its waiting records held the writer's seal meanwhile.

**Fix.** A replica that meets an unlisted sensor or group asks whoever told it last to tell it again. If nothing comes in 500 ms, the listing lapses.

**Test.** `ListedIds` in `tests/unit/directory/listing_test.cpp`, which also shows that an unknown id stays out while the directory answers.

**Cost.** One new message, `AskListing`. Such a stall can still last half a second. A faulty writer's unknown id gets in once the directory has been silent for that long, and not seven seconds.
