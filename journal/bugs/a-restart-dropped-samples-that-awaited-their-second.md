# A restart dropped samples that waited for their second

**Who found it.** A review of [the fix that made them wait](live-samples-behind-a-queue-got-the-wrong-second.md).

**How it showed.** A queue drained at 1.2 times the rate, and the gateway restarted. The next run dropped the samples that it inherited, and counted them.

**Cause.** It judged their rate by their pace, which was that of 4,800 a second. That check is meant for samples that waited for their rate.
It also knew nothing of their doubt. A first sample that was just a second late passed for prompt, and a resting queue for a steady path.

**Fix.** A sample that waits for its second is stored with its rate, its earliest time and the usual delay. The next run goes on from those. If it never hears the unit, it keeps them as `bad_data`.

**Tests.** `WhateverTheirPaceAndHoweverLateTheFirst`, which replaces one that was expected to fail, and `TheyAreKeptIfTheNextListenerNeverHearsTheUnit`.

**Cost.** Three trailing fields of each sample in a `*.samples` file, 29 bytes at most.
