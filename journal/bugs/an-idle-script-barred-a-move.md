# A script that fell idle in a move barred it for good

**Who found it.** A system test of classes, once. `sensors --move-to-class` exited 5 after 10 s, though nothing was down.

**How it showed.** The command took the sensor on dozens of times, and made no move. The script still had streams in both groups, though it had been idle for 10 s. That the run had this cause is inferred from those, and from a unit test that stalls in the same way.

**Cause.** A script hears of a change within a second, and falls idle after a second. It asked for the sensor in the new group, and had let go in the old one by the answer. It then woke to take the sensor back, but the command had it, so the script was denied and never asked again. Each had the claim that the other needed.

**Fix.** A script that is denied the sensor in its old group lets go in the new one, by way of a new stream.

**Not taken.** Asking again. The other writer may be a gateway, which never lets go.

**What is left.** A gateway with no spool is denied in the new group first, and does not ask again. It goes on saving in the old group. `LeavesItToAGatewayWithNoSpool` is expected to fail.

**Test.** `AScriptThatFallsIdleInAMove.LeavesItToTheNextWriter`.

**Cost.** One more term of the new group, in that case.
