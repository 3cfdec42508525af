# A kill lost the time at which a relay's state began

**Who found it.** An independent test of the fix for trips that were listed twice. That fix caused it.

**How it showed.** A relay tripped while no gateway ran. The next run was killed within the lateness of hearing it. The state was saved as an observation, and the time of the trip was gone, with no report.

**Cause.** The time waited in memory until the store had said whether it was news. The run after found the saved observation, and so took it for none.

**Fix.** It now waits on the relay's route, so the `*.waiting` file, the marker and the total `kept` cover it like any record there. Whichever run has it asks the store about the instant before it was heard.
It is written at once, and the route is admitted only after that, or after 40 ms.

**Wrong guesses.** The first mend logged the time unchecked at a stop. That left the kill, and brought the doubled trip back for a short run. A stop now waits up to a second for the answer, and else leaves the question to the next run.
A route of its own for that record would have been compared with other gateways' sensors by that one old value, and could have got a sensor of its own.

**Cost.** A relay's first record waits for one sync. A stop just after a relay is first heard takes up to a second longer. One more field in a `*.waiting` entry.

**Tests.** `test_a_short_run_keeps_the_time_of_a_past_change`, `test_past_changes.py`.
