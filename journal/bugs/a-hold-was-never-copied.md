# A replica never copied a hold from a peer whose base trailed its own

**How it showed.** A wiped replica stayed `recovering` for good. One peer had two held spans that it lacked, and it does not vote without those.

**Who found it.** The simulator, in seed 142. A tester had suspected it from the code.

**Cause.** A replica takes no base that is older than its own. The peer did begin to raise its base, but it first pinned and offered the old one, and the asker gave up.
By its next try, two seconds later, its own base had moved on too.

**Fix.** A peer offers and pins nothing while its base is older than the asker's. It raises it, and the asker's stands still meanwhile.

**Test.** Seed 142 of `sim-seeds`.

**Cost.** A peer that cannot raise its base is given up after a silence, and not at once.
