# A refrTm of whole seconds put samples a second early

**How it showed.** A unit renewed `refrTm` once a second, and the first 0.6 s of a second were lost. An import stored the next 1,600 samples a second early, unflagged. Live, they had the keys of earlier samples, and were in no view.

**Cause.** Any `refrTm` that differed from the last one heard was taken for the time of its frame's arrival. After a loss it is as old as the loss. For the same reason, a stall between two renewals put samples a second late.

**Fix.** `StatedSecond` takes `refrTm` for what it is: the time of the last renewal. If the unit renews it at least once a second, only one time after it has the sample's fraction. Within 50 ms of a renewal two may fit, and then an unbroken count decides, or else the arrival.
A gateway treats a unit that renews more seldom as one without the field. An import goes by the offset at the last renewal that followed no loss.

**Tests.** `StatedSeconds.*`: 280 losses and stalls, with five ways of renewing, live and in a capture.
