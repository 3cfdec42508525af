# A read across a lost span kept old values

**Who found it.** An independent test of the clients.

**How it showed.** A breaker of a healthy group opened while another group was down, and that group was recovered by force. With `--allow-lost`, a matrix and `of()` showed it closed after the lost span, and `events` left out its next closing.

**Cause.** Each took one picture at its start, and then only the range, which leaves out the lost span for every group.

**Fix.** Each takes a new picture at the end of a lost span. A matrix is NaN inside it. If a condition has changed there, its next value is an event, whichever way it goes.

**Wrong guess.** Simply starting again from the picture hid a fault that began in the lost span and went on after it.

**Test.** `test_a_read_across_it_starts_again_from_the_picture_after_it`.

**Cost.** A picture for each lost span.
