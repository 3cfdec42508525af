# A relay's slow trip was late

**Who found it.** An independent test of devices.

**How it showed.** A GOOSE change that took 45 ms was `late`, under a lateness of over 100 ms.

**Cause.** The gateway gave each relay 20 ms, or twice its slowest change so far. So the first slow one was always late.

**Fix.** A relay has the lateness of its class, unless its entry gives `lateness`.

**Cost.** Pictures of a relay's group lag by that lateness. In `devices_down.py` on a very busy machine the median was 127 ms, and 40 ms with `lateness = "20ms"`, where a healthy fleet's was 13 to 18 ms. A run beside another test gave 127 ms too, but also 74 ms with a silent PMU, which two runs alone did not repeat.

**Tests.** `test_a_relays_change_has_the_lateness_of_its_class`.
