# A full script told its own verdict on a key that another slot was logging

**How it showed.** A script with a quarter of its buffer full said `late` of a key, and so did a gateway in another slot, with other values. The store keeps the gateway's record, so the script's verdict is `conflict`.

**Who found it.** A reading of the code: it was the known price of [ending a deadlock](a-second-slots-entry-was-not-known.md).

**Cause.** Such a script did not wait for its entry's revision to be final, since that needs its own seal to move. So it missed an earlier entry that was still on its way.

**Fix.** It needs less than a final revision. Only a side stream can log a sensor that the script holds, and one that opens later looks the key up first (L5). So its look-up now waits until each open side stream has
sealed past its entry, which needs no frontier. A replica tells side streams only of the least revision that is awaited, so it now leaves out those that they have passed already. Otherwise one that the script's seal held
would hide the script's own, and the deadlock would be back.

**A second symptom.** A tester found that beside a rival, with a `lateness` of over 10 s, a script's late record outlasted its patience, and `write` exited 5. So every script now waits in this way, full or not
(`BesideASecondSlot.AScriptsLateRecordHasItsVerdictWhateverTheLateness`).

**Test.** `BeingLoggedByASecondSlot.AKeyIsAConflictToAScriptWhoseBufferIsFull`. The deadlock's test now has a second waiter.

**Cost.** A trailing field in `AskVerdicts`, and a round trip to the side streams for each such look-up. A node of an earlier release ignores the field, and the fault may then show as before.
