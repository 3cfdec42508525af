# A relay's lane ended, and a brief trip did not show

**How it showed.** Six evenly spaced changes of a boolean with no rate were followed by "no data". A trip of 40 ms was nearly invisible in a summarised minute.

**Cause.** The console guessed a rate from even spacing, and took the silence for a gap. A summarised lane drew each window's rounded mean.

**Fix.** A guessed period ends only the line of a quantity. A window in which a boolean changed is drawn in the state that it had not been in.

**Test.** `test_a_state_with_no_rate_lasts_however_evenly_it_changed`, and `test_a_brief_change_shows_in_a_summarised_lane`.

**Cost.** None.

**What would not do.** Drawing each window's greatest would hide a brief opening of a breaker that is closed.
The first fix went by the last steady window, from open, and so hid a brief opening in the first window, or just after a closing.
