# A step in the console passed over records

**How it showed.** At either edge of the window, a step of a sensor of 1,000 a second went 20 ms. In a wider window it passed a whole sag.

**Cause.** The next record was sought among those drawn. With none, the step was a hundredth of the window, or in a summary one period.

**Fix.** The store is asked: a picture just before the instant, or the first record after it. Steps queue, so quick keys lose none.

**Test.** `test_a_step_goes_to_the_next_record_at_either_edge`.

**Cost.** A read for each step.

**What would not do.** Falling back on the period is wrong at a gap, and for a sensor with no rate.
