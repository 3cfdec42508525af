# A script's lines became late behind a registration

**How it showed.** While the directory was slow or out, a line of a new sensor made `write` stop reading. The timed lines of its other
sensors lay in the pipe while its own seal passed them, and were then `late`.

**Who found it.** A developer.

**Cause.** It registered on the thread that reads.

**Fix.** A registration has a thread of its own, and only the lines of the new sensors wait for it.

**Test.** `test_a_line_that_comes_while_a_sensor_is_registered_is_saved`.

**Cost.** A thread for each batch of new sensors.

**Wrong guess.** That untimed lines of different sensors are stamped in the order of the input, and so should go on waiting. A test of that
failed before the fix as well: a new sensor's record is stamped once its stream has claimed it. Order across sensors is what `causes` is for.
