# A relay's slow trip was late

**Who found it.** An independent test of devices.

**How it showed.** A GOOSE change that took 45 ms was `late`, under a lateness of over 100 ms.

**Cause.** The gateway gave each relay 20 ms, or twice its slowest change so far. So the first slow one was always late.

**Fix.** A relay has the lateness of its class, unless its entry gives `lateness`.

**Cost.** COST

**Tests.** `test_a_relays_change_has_the_lateness_that_another_device_needs`.
