# A renewal made a guest a reader of everything

**How it showed.** `cert NAME` said to give `--role`. With `--role reader` it then replaced the guest's file by one with no globs, and said nothing.

**Who found it.** An independent test of the guards.

**Cause.** `cert` never looked at what had been issued under that name.

**Fix.** It refuses, and prints the globs, until the guest is revoked.

**Test.** `test_a_renewal_cannot_make_a_guest_a_reader_of_everything`.

**Cost.** One more refusal.
