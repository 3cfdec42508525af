# A capture missed a renamed sensor

**How it showed.** A PMU's sensor was renamed. A capture of frames that were all stored was then added, and went into a new sensor with the station's name.

**Who found it.** A tester.

**Cause.** Only `STATION`, `STATION~2` and so on were tried.

**Fix.** Before it makes a new one, it seeks a gateway's sensor of that station under any name. If two fit, [the check for twins](a-capture-amended-a-twin.md) refuses.

**Test.** `test_a_capture_follows_a_rename_as_the_gateway_does`.

**Cost.** None.
