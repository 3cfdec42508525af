# A clean restart stranded a group that had a dead node

**How it showed.** With one replica dead, as during the hours of a replacement, restarting another for an upgrade left the
group waiting for `recover --trust-disks`. It was a written limit.

**Cause.** A restarted replica cannot tell its disk from an old copy. After a clean stop, though, a peer that stayed up can.

**Fix.** A node that is told to stop ends its replicas, and each leaves its promise and its synced counts with one peer (S4).
No term can verify it again without that peer. The peer passes them to the next incarnation, whose word counts if its disk
has them all.

**Test.** The stories `clean-stop-with-a-replica-dead` and `trap-farewell-is-used-once`, `model/farewell.pml`, and
`test_a_node_can_be_restarted_while_another_of_its_group_is_dead`. Seeds now stop nodes cleanly too.

**Cost.** Two new messages. A finished archive that rests says no farewell, and is read from the replica that stayed up.

**What failed.** Telling both peers is unsafe: the next run may work with one of them, and the other would then vouch for the
disk from before it. So are vouching twice, and taking a farewell after a later promise. The model shows each.

**Found by CI.** The farewell went to the peer whose Hello was the latest, which could be one that had just died. The system test
then failed 53 times in 160. A peer whose connection has been lost since its last Hello now comes last.

**A stop during a term.** The peer took a farewell only if it had the very same promise. So with one replica dead, a stop in the milliseconds of
any term, such as one that opens a script's stream, still stranded the group. The promise stood in for what matters: that no term has since verified a
later incarnation. Such a term needs this peer, and is above the leaver's accepted config. So the peer now remembers whom each Wedge named, and refuses
only then. The stories are `clean-stop-during-a-term` and `trap-farewell-comes-late`, and the model has terms that come to nothing.
