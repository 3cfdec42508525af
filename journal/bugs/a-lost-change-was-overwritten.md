# A directory that had lost changes undid a hold, or never found a group again

**How it showed.** By reading, and then on real processes. The directory was put back from a copy while a group was down. Three
changes of `lateness` later its version was above the group's, and the group took settings without its hold, and with the old, shorter
retention. And a directory that had lost `rebalance --add-groups` failed every picture for good, and would have given that group's id to an empty one.

**Cause.** Lost settings were known only by a version above the catalogue's, and versions are given out again. Nothing looked at the
anchor's list of groups.

**Fix.** `src/directory/losses.cpp`. The writer notes, as it replays the log, the last version that had each retention and list of holds. A group
that shows others has lost ones: the catalogue takes the longer retention and all the holds. No settings are sent to a group
before a majority has been heard. A group that the anchor lists is sought on every node, and joins again. Ids of groups
now follow the highest, since they can have gaps.

**Tests.** `test_later_changes_undo_no_hold_or_retention_that_was_lost`, `test_a_group_that_was_lost_comes_back_with_its_records`.

**Cost.** A shorter retention that was lost has to be set again. No format changed.

**What would not do.** Refusing changes of settings until every group has answered, as for ids: a hold must reach the groups that are up.
