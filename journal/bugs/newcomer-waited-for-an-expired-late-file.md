# A newcomer waited for ever for a file of the late log

**Who found it.** The simulator: seed 597 after a change of timing.

**How it showed.** "stuck: waited in vain for D's whole history". The dataset had a tier and a short retention. The newcomer asked its peers for one file and then for their bases, once a second, and neither rewrote nor expired its log.

**Cause.** The newcomer's base listed a file of the late log that its peers had let expire before it came, and that the tier did not have. A repair then takes a peer's late log instead. But beside a tier, the plan took any absent file for an evicted one, whose object an operator may put back, and so gave up nothing. Blocks had an exception for a file that never came, and the late log did not.

**Fix.** One rule, `never_came`, serves both. The newcomer gives up the view with late records only for spans that the peer no longer keeps, and first looks for a peer that keeps more.

**Test.** `NewcomerWithATier.DoesWithoutALateFileThatNeverCame`.

**Cost.** None.

**Wrong guess.** That each peer seemed better than the other, as their horizons moved. The plan failed before it got that far.
