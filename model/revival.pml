/* A roster that a forced recovery gave up, and the empty or old disk that could revive it (I6).
 *
 * The group starts on nodes 0 to 2. While 0 and 1 are down, the operator may recover it from 2, on
 * stand-ins. That branch then replaces replicas and loses disks, one at a time. Any node may be
 * slow to answer for any time, so no step says which nodes are down. A term is built in one step.
 * Or two replacements take the group off nodes 1 and 2, and node 0 goes back to before both.
 * Node 2 may go back to an image from before the recovery, with or without a reboot. Nodes 0 and 1
 * may still list the stand-ins as drained.
 *
 * The directory may answer in place of the other nodes (I9). It logs a recovery before the force,
 * and loses that entry if it is forced itself. With TRUSTS, no disk goes back, and nodes 0 and 1
 * may go on without node 2 (S6).
 */

#include "notation.pml"

#define EMPTY_DISK_IS_A_WITNESS 1
#define TWO_MAY_BE_SILENT       2
#define ONE_ROUND_SUFFICES      3
#define OLD_DISK_IS_A_WITNESS   4
#define NOTE_OUTLASTS_A_FORCE   5
#define ONLY_FORCE_IS_TOLD      6
#define PEERS_LISTS_EXCUSE      7
#define FORCE_IS_NOT_LOGGED     8
#define FORCED_DIRECTORY_ANSWERS 9
#define TRUST_NEEDS_NO_CANVASS  10

#ifndef TRUSTS
#define TRUSTS 0
#endif

#define DEAD_DISK_AND_DEAD_SPARE 1
#define CRASH_WITH_NO_ANSWERS    2
#define ONLY_THE_DIRECTORY_ANSWERS 3

#define FIRST 7
#define OTHERS 56
#define TWO_OR_MORE(set) (((set) & ((set) - 1)) != 0)

byte on_first = FIRST;   /* intact disks of the first branch */
byte roster, on_second;  /* of the second branch: its roster, and the intact disks there */
byte knows;              /* disks that name the second branch */

/* The canvass of node 2. A node that restarts leaves the first two sets. */
byte this_round, last_round, confirmed;
bit  warned;
bit  noted = 1;          /* its note shows that a disk of the first branch has forgotten nothing */
bit  reached;

bit  logged, directory_forced;  /* the catalogue shows that the group may have left its first nodes */
bit  listed;                    /* since node 2 started, the directory has said that it has not */

hidden byte given_up_stays_so;

#define DRAINED_ONCE (BIT(3) | BIT(4))
#define EXCUSED (BUG == PEERS_LISTS_EXCUSE && !IN(2, on_first) -> DRAINED_ONCE : 0)
#define SILENT (OTHERS & ~confirmed & ~EXCUSED)
#define NEED_NOT_ASK \
  (IN(2, on_first) -> (noted || BUG == OLD_DISK_IS_A_WITNESS) : BUG == EMPTY_DISK_IS_A_WITNESS)
#define THIRD_DISK_COUNTS \
  (!IN(2, on_second) && (NEED_NOT_ASK || listed \
   || (!warned && !IN(2, knows) \
       && (BUG == TWO_MAY_BE_SILENT -> SILENT != OTHERS : !TWO_OR_MORE(SILENT)))))

/* The working branch has no other bad disk. */
#define MAY_LOSE(r) \
  (roster == 0 -> ((on_first | BIT(r)) & FIRST) == FIRST \
               : (!IN(r, roster) || (on_second | BIT(r)) == roster))

mtype = { Force, MoveOn, CatchUp, Replace, Wipe, GoBack, Reboot, Answer, NextRound, Term,
          ForceDirectory, AskDirectory, TermOfTwo };

inline apply() {
  /* With TRUSTS the canvass also stands for that of node 0, which is down during these. */
  if
  :: TRUSTS && (op == Force || op == MoveOn) -> this_round = 0; last_round = 0; confirmed = 0
  :: else
  fi;
  if
  :: op == Force ->
     on_first = on_first & ~BIT(2); roster = BIT(2) | BIT(3) | BIT(4);
     on_second = BIT(2) | BIT(3); knows = on_second;
     logged = BUG != FORCE_IS_NOT_LOGGED; listed = 0;
     noted = noted && BUG == NOTE_OUTLASTS_A_FORCE
  :: op == MoveOn ->   /* Node 5 stands for node 0 in the new roster, and is its one bad disk. */
     on_first = on_first & ~BIT(2); roster = OTHERS; on_second = BIT(3) | BIT(4); noted = 0;
     logged = 1; listed = 0;
     knows = BIT(2) | (BUG == ONLY_FORCE_IS_TOLD -> 0 : on_second)
  :: op == CatchUp -> on_second = roster; knows = knows | roster
  :: op == Replace ->
     roster = (roster & ~BIT(who)) | BIT(which); on_second = roster; knows = knows | roster;
     on_first = on_first & ~roster
  :: op == ForceDirectory -> directory_forced = 1; logged = 0
  :: op == AskDirectory -> listed = 1
  :: op == TermOfTwo -> CHECK(given_up_stays_so, roster == 0)
  :: op == Reboot -> noted = 0; listed = 0; this_round = 0; last_round = 0; confirmed = 0; warned = 0
  :: op == Wipe || op == GoBack ->
     on_first = (op == GoBack -> on_first | BIT(who) : on_first & ~BIT(who));
     on_second = on_second & ~BIT(who);
     knows = knows & ~BIT(who);
     this_round = this_round & ~BIT(who); last_round = last_round & ~BIT(who);
     if
     :: who == 2 -> listed = 0; this_round = 0; last_round = 0; confirmed = 0; warned = 0
     :: else
     fi
  :: op == Answer ->
     this_round = this_round | BIT(who); warned = warned | IN(who, knows);
     confirmed = confirmed | (BIT(who) & (BUG == ONE_ROUND_SUFFICES -> OTHERS : last_round))
  :: op == NextRound -> last_round = this_round; this_round = 0; confirmed = 0
  :: op == Term ->
     CHECK(given_up_stays_so, roster == 0);
     reached = (GOAL == DEAD_DISK_AND_DEAD_SPARE && !IN(2, on_first) && SILENT != 0) ||
               (GOAL == CRASH_WITH_NO_ANSWERS && SILENT == OTHERS) ||
               (GOAL == ONLY_THE_DIRECTORY_ANSWERS && !noted && SILENT == OTHERS);
     listed = 0; noted = 1; on_first = FIRST; this_round = 0; last_round = 0; confirmed = 0
  fi;
  CHECK(goal_not_reached, !reached)
}

#define REPLACE_STEP(r, n) \
  :: IN(r, roster) && !IN(n, roster) && (on_second | BIT(r)) == roster -> \
     op = Replace; who = r; which = n
#define NODE_STEPS(r) \
  :: MAY_LOSE(r) -> op = Wipe; who = r \
  REPLACE_STEP(r, 2) REPLACE_STEP(r, 3) REPLACE_STEP(r, 4) REPLACE_STEP(r, 5)

active proctype group() {
end:
  do
  :: atomic {
       if
       :: roster == 0 && IN(2, on_first) -> if :: op = Force :: op = MoveOn fi
       :: roster != 0 -> op = CatchUp
       :: (on_first | BIT(2)) == FIRST && THIRD_DISK_COUNTS -> op = Term
       :: MAY_LOSE(2) && !TRUSTS -> op = GoBack; who = 2
       :: !directory_forced -> op = ForceDirectory
       :: !IN(2, on_second) && !logged && (!directory_forced || BUG == FORCED_DIRECTORY_ANSWERS) ->
          op = AskDirectory
       :: TRUSTS && (listed || (!warned && SILENT == 0) || BUG == TRUST_NEEDS_NO_CANVASS) &&
          !IN(2, on_second) -> op = TermOfTwo
       :: op = Reboot
       NODE_STEPS(2) NODE_STEPS(3) NODE_STEPS(4) NODE_STEPS(5)
       :: !IN(2, on_second) -> op = Answer; if :: who = 3 :: who = 4 :: who = 5 fi
       :: op = NextRound
       fi;
       d_step { begin_step(); apply(); end_step() }
     }
  od
}
