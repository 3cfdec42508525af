# A guest was told that it had no sensor while the directory was down

**How it showed.** `/v1/status` gave a guest 404, which says that nothing matches its credential.

**Who found it.** An independent test of the guards.

**Cause.** With no directory, a survey's catalogue may be old or empty. The page took what it lacked as absent.

**Fix.** It answers 503 unless the directory gave the catalogue. Hidden and absent datasets still get the same answer.

**Test.** `test_rights.py::test_a_guest_is_not_told_that_it_has_no_sensor_while_the_directory_is_down`.

**Cost.** None.
