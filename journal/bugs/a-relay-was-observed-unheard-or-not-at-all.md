# A relay's state was observed without being heard, or not at all

**Who found it.** An independent test of substations.

**How it showed.**

- A standby logged three observations a second of each quiet relay. If its wire failed, it went on, and saved a false reset when it took over.
- After a takeover, a new `name` or `sensors --restore`, pictures lacked the state until the relay next changed.
- A restart with no `goose` entry left its relays good for ever.

**Cause.** A state was observed again after every rejection, by a timer, and for no other reason. A standby's observations are always rejected. Only a run with such an entry looked for former relays.

**Fix.** A state is observed again whenever the sensor may lack it: its record was rejected while this gateway writes the group, or was dropped, or the name has changed, or the gateway has taken the group over.
One of a pair does so only on the relay's next frame. Every run looks once for its former relays.

**Cost.** In a pair, pictures lack such a state until the relay repeats it.

**Tests.** `test_relay_states.py`, `test_a_relay_that_the_next_run_does_not_list_is_not_good_for_ever`.
