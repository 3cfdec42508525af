# A restart beside a dead node stopped a group in mid-move

**How it showed.** While one replica was being moved, a second died and the third was restarted cleanly. The group waited for a forced recovery.

**Who found it.** An independent test of newcomers, on real processes.

**Cause.** Only a peer that is in every roster could vouch for a disk, and during a move that was the dead one.

**Fix.** The leaver vouches too. No term can verify the restarted replica without it until that replica has accepted the joint config. After that it vouches only if neither of them has promised a later term.

**A wrong guess.** That any voter will do. In the model's `JOINT_IS_NO_DIFFERENT` the last term drops the leaver unheard, and it later vouches for an old disk.

**Not fixed.** A replica that stops within the one term that follows the joint config, beside a dead stayer, has no witness.

**Cost.** None. The joint case needs the level of 0.11.

**Tests.** `model/leaver_vouches.pml`, and the stories `leaver-vouches-*`.
