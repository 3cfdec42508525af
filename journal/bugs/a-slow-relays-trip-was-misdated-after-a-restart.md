# A slow relay's trip was misdated after a restart

**Who found it.** An independent test of the clients and connectors.

**How it showed.** A relay whose clock was 5 s slow tripped during its gateway's restart. The late log had the trip at a time when the last run was still hearing "not tripped".

**Cause.** What a run knows of a relay's clock ends with it, and the next run asked the cluster only for a later record.

**Fix.** It also reads the sensor's gaps. If a gateway went on listening for longer than the relay's lifetime after the stated time, and recorded no silence, the former state was heard since. Only the observation is then recorded.

**Cost.** One more read for each such change. A doubtful one waits up to 5 s, since a relay's first frames after a change give a shorter lifetime than its usual one.

**What is left.** A clock that is slow by less than the relay's lifetime. A sound relay whose link failed just before the stop looks the same.

**Test.** `test_a_change_in_a_restart_is_logged_unless_the_last_run_heard_otherwise_since`.
