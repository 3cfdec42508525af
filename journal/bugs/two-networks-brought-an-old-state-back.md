# Two networks brought a relay's old state back

**Who found it.** An independent test of substations.

**How it showed.** After a pause of 3 s on a redundant bus, states were recorded as 2, 3, 1, 3. Once that made a false trip in the final view.

**Cause.** The rings were read a block of each in turn, so the quieter network ran seconds ahead of the busier.

**Fix.** The block whose first frame is the oldest is read next.

**Cost.** A look at each ring's head for each block.

**Test.** `test_redundant_bus.py`.
