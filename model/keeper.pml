/* A cluster and a copy of its disks that share one tier (O9).
 *
 * Processes 0 and 1 are the original's nodes, and 2 and 3 their copies, which run elsewhere.
 * A lull is seen in one step, and only while the other cluster has no keeper.
 */

#include "notation.pml"

#ifndef IMAGE
#define IMAGE 0   /* the copy is of the disks' blocks, so its folders are as old as the original's */
#endif
#ifndef UPGRADE
#define UPGRADE 0 /* the original has run only 0.7.0, so the tier has noted no keeper */
#endif

#define IGNORES_BIRTH 1
#define NEEDS_NO_LULL 2
#define AGE_ALWAYS_COUNTS 3

#define ALL_HAVE_MOVED 1

#define NODE(p) ((p) % 2)
#define OWN(p) ((p) < 2 -> 3 : 12)
#define ELSEWHERE 2

byte place[4] = { 0, 0, ELSEWHERE, ELSEWHERE };
byte born[4] = { 0, 0, 2, 2 };
byte noted_place[2], noted_born[2];
byte running = 3, keepers = 3;
bit  has_noted = !UPGRADE, reached;

hidden byte O9_no_copy_keeps, O9_no_image_breaks_in, O9_needs_no_operator;

#define LULL(p) ((keepers & ~OWN(p)) == 0 || BUG == NEEDS_NO_LULL)
#define AS_OLD(p) (born[p] <= noted_born[NODE(p)] || IMAGE || BUG == IGNORES_BIRTH)
#define IS_VOUCHED_FOR(p) ((keepers & OWN(p)) != 0)
#define IS_IN_PLACE(p) (has_noted && place[p] == noted_place[NODE(p)])
#define MAY_SIGN(p) \
  (IS_VOUCHED_FOR(p) || IS_IN_PLACE(p) || \
   ((!has_noted || BUG == AGE_ALWAYS_COUNTS) && AS_OLD(p) && LULL(p)))

mtype = { Start, Stop, Move, Sign };

inline apply() {
  if
  :: op == Start -> running = running | BIT(who)
  :: op == Stop -> running = running & ~BIT(who); keepers = keepers & ~BIT(who)
  :: op == Move -> place[who] = 1 - place[who]
  :: op == Sign ->
     CHECK(O9_no_copy_keeps, who < 2 || (IMAGE && UPGRADE));
     CHECK(O9_no_image_breaks_in, who < 2 || IS_VOUCHED_FOR(who) || IS_IN_PLACE(who) || keepers == 0);
     keepers = keepers & ~BIT(who ^ 2) | BIT(who);
     noted_place[NODE(who)] = place[who]; noted_born[NODE(who)] = born[who];
     has_noted = 1;
     reached = GOAL == ALL_HAVE_MOVED && keepers == 3 && place[0] && place[1]
  fi;
  CHECK(O9_needs_no_operator, (has_noted && (keepers & 3) == 0) || (MAY_SIGN(0) && MAY_SIGN(1)));
  CHECK(goal_not_reached, !reached)
}

#define PROCESS(p) \
  :: !IN(p, running) -> op = Start; who = p \
  :: IN(p, running) -> op = Stop; who = p \
  :: !IN(p, running) && p < 2 -> op = Move; who = p \
  :: IN(p, running) && !IN(p, keepers) && MAY_SIGN(p) -> op = Sign; who = p

active proctype clusters() {
end:
  do
  :: atomic {
       if
       PROCESS(0) PROCESS(1) PROCESS(2) PROCESS(3)
       fi;
       d_step { begin_step(); apply(); end_step() }
     }
  od
}
