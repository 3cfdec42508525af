# The quality of a device that returned

**What happened.** A PMU went from 50 reports a second to 25, and back to its first sensor. `quality --follow-devices` expected too few records, and could say that none was missing beside a gap. No release had this.

**Why.** Each sensor was taken to serve until the next one began, so the last rate applied to the end.

**The fix.** For such a device, what was expected is what was received and what was due in its gaps. The test is `test_the_quality_of_a_device_that_returns_to_an_earlier_sensor`.
