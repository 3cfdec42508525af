# A capture amended a twin

**How it showed.** `import --amend` put a capture of one substation's PMU into the sensor of its twin, and one at a new rate into the PMU's former sensor, with exit 0.

**Who found it.** A tester.

**Cause.** The first sensor that fitted was taken. A gateway tells sensors apart by rate, slot and address, and a capture may show no address.

**Fix.** A gateway's sensor fits only at its rate. If another gateway's sensor of that station fits as well, under any name, the file is refused until `--sensor` says which.

**Tests.** `test_amended_captures.py`.

**Cost.** That flag. For a capture of several PMUs it is a prefix, so that must show their hosts; a second tester found that the first advice made stray sensors there. Archives are not affected.
