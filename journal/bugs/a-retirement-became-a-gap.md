# A retirement became a gap once it had ended

**Who found it.** An independent test of reads.

**How it showed.** A retired sensor had no gap. Once it was restored, spans that ended later listed the whole retirement as one.

**Cause.** `gaps` looked only at whether the sensor was retired at the span's end.

**Fix.** It finds each retirement that has ended in the catalogue's changes of labels, and cuts it out of the gap in which it ended. A bundle that differs is compared again the old way.

| Not taken | Why |
|---|---|
| Drop the whole step around a retirement | A sensor that was retired by mistake for a second would hide a day's outage. |
| List the time from the last record to a retirement that goes on | The manual of 0.7.0 says that a retired sensor has no gap after its last record. So that part is still left out while the sensor is retired. |

**Tests.** `Gaps.LeaveOutARetirementThatHasEnded`, `test_a_retirement_is_no_gap_in_any_span`. The latter replaces a test that was expected to fail, and was wrong: it also demanded no gap for 200 reports that were missed after the sensor had been restored.

**Cost.** One pass over the changes of labels for each `gaps`. A bundle with gaps that does not match is read three times, and not twice.
