# A leaver erased the last copy of a span

**How it showed.** Replicas keep different spans after a retention is shortened and lengthened while one is away. Three ways of losing such a span were left.
If two replicas each had one, a move for spread erased one. A leaver that was silent for 3 s was passed over, and erased its copy when it came back.
And a node that had just returned was replaced as dead if `replace --after` was set within 2 s, which led to the other two.

**Cause.** Each earlier fix chose a better source or a better leaver, by one number that stood for how much a replica keeps. No choice helps when each replica has something that the others lack, or when the best one is silent.
The erasing itself was unguarded.

**The rule (R3).** A replica that has left erases its data only once each of its spans is on a replica of the new roster. A Hello lists what its sender lacks of the holds and the retention, which is nearly always nothing.
A newcomer merges in whatever any peer has, and everyone merges in what a leaver has. The ranking of sources, its 30 tries, and the directory's sole keeper are deleted.

| Option | Why not |
|---|---|
| Refuse to replace a silent node | Most replaced nodes are dead for good. |
| Set the leaver's folder aside | Nothing could read it, and an operator would have to judge each one. |
| Let every replica always fetch every span | It is simpler by one condition. But an operator who shortens a retention to free a disk, and then lengthens it, would see the disk fill again. |
| Let a leaver rewrite its log by itself | It has no frontier, and cannot know which late records it missed. Merging with a peer's base already deals with both. That may copy much history only to erase it, but only when the leaver has a last copy. |

**What the model showed.** A Hello from before the leaver was dropped cannot be trusted. Two replicas that leave in turn would each erase because the other had the span (`model/handover.pml`, `TRUSTS_AN_OLD_HELLO`).

**The returned node.** A quiet group is asked every 2 s, and the verdict went by the last round. A shorter `--after` was only one way to act on old news: a spare that started, or a second replica that came back, would do it too.
So once everything is ready for a replacement, the directory now asks the node again, often, for half a second or a quarter of `--after`.

**Cost.** A leaver erases one round trip later. A replacement begins up to half a second later.

**Tests.** `test_sole_keepers.py`, and the story `leaver-hands-over-a-last-copy`.
