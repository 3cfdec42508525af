# A rebalance undid a change of class

**Who found it.** An independent test of the operator's commands.

**How it showed.** `sensors --move-to-class` ran while `rebalance` measured the rates. Both exited 0, and the sensors were back in their old class.

**Cause.** The plan was made from the catalogue of before the measurement, and the directory took any move.

**Fix.** A rebalance marks its request, and the directory leaves out each move of it that would change a class. The command also drops such moves itself just before, for a directory of 0.7.0, and does not print them.

**Cost.** A trailing field in one message, and two more fetches.

**Test.** `Classes.ARebalanceUndoesNoChangeOfClassThatCameAfterItsPlan`.
