# Zooming out past 1970 broke the console

**How it showed.** With no instant chosen, the page threw "Cannot mix BigInt".

**Cause.** In JavaScript `null` is greater than a negative BigInt, so no instant was taken for one inside the window.

**Fix.** It is tested for. Panning and following now stop at the ends of time too, as zooming did.

**Test.** `test_zooming_and_panning_stop_at_the_ends_of_time`.

**Cost.** None.
