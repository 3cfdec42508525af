/* A newcomer votes before it has the history (E7), for one old span.
 *
 * Five nodes take turns in a roster of three. A replica's base may list the span though its files
 * have yet to come. A newcomer or an empty disk takes a base from any replica that lists the span,
 * and the files from any node that has them. Disks are lost for as long as another has the files.
 */

#include "notation.pml"

#define TERMS 3

#define A_BASE_VOUCHES        1
#define ONE_KEEPER_IS_ENOUGH  2
#define UNFETCHED_IS_EXPIRED  3
#define EVERY_MOVE_IS_HURRIED 4

#define VOTES_WITH_NO_FILES 1
#define LEAVER_ERASES       2

mtype = { Replace, TakeBase, Fetch, Erase, Wipe, Die, Read };

byte term, roster = 7, lists = 7, has = 7, dead;
bit  reached;

hidden byte last_copy_stays, needed_copy_stays, P3_never_expired, asked_move_keeps_three;

#define COUNT(s) (IN(0, s) + IN(1, s) + IN(2, s) + IN(3, s) + IN(4, s))
#define WHOLE (BUG == A_BASE_VOUCHES -> lists : has)
#define MAY_ERASE (BUG == ONE_KEEPER_IS_ENOUGH -> (roster & WHOLE) != 0 : (roster & ~WHOLE) == 0)

inline apply() {
  if
  :: op == Replace ->
     n = COUNT(roster & has);
     term++; roster = (roster & ~BIT(who)) | BIT(which);
     CHECK(asked_move_keeps_three, IN(who, dead) || COUNT(roster & has) >= n);
     reached = GOAL == VOTES_WITH_NO_FILES && !IN(which, has)
  :: op == TakeBase -> lists = lists | BIT(who)
  :: op == Fetch -> has = has | BIT(who)
  :: op == Erase ->
     has = has & ~BIT(who); lists = lists & ~BIT(who);
     CHECK(last_copy_stays, has != 0);
     CHECK(needed_copy_stays, BUG == A_BASE_VOUCHES || (roster & ~has) == 0);
     reached = GOAL == LEAVER_ERASES
  :: op == Wipe -> has = has & ~BIT(who); lists = lists & ~BIT(who)
  :: op == Die -> dead = dead ^ BIT(who)
  :: op == Read ->
     CHECK(P3_never_expired, IN(who, (BUG == UNFETCHED_IS_EXPIRED -> has : lists)))
  fi;
  CHECK(goal_not_reached, !reached)
}

/* Those that stay must vote, and so have a base. */
#define REPLACE(r, p) \
  :: term < TERMS && IN(r, roster) && !IN(p, roster | dead) && IN(p, lists) && \
     (roster & ~BIT(r) & (dead | ~lists)) == 0 && \
     (IN(r, dead) || IN(p, has) || BUG == EVERY_MOVE_IS_HURRIED) -> op = Replace; who = r; which = p

#define STEPS(r) \
  REPLACE(r, (r + 1) % 5) REPLACE(r, (r + 2) % 5) REPLACE(r, (r + 3) % 5) REPLACE(r, (r + 4) % 5) \
  :: !IN(r, dead) && (roster & lists & ~dead) != 0 -> op = TakeBase; who = r \
  :: IN(r, lists & ~dead) && (has & ~dead) != 0 -> op = Fetch; who = r \
  :: IN(r, has & ~roster & ~dead) && MAY_ERASE -> op = Erase; who = r \
  :: (has & ~BIT(r)) != 0 -> op = Wipe; who = r \
  :: op = Die; who = r \
  :: IN(r, roster & lists & ~dead) -> op = Read; who = r

active proctype group() {
end:
  do
  :: atomic {
       if
       STEPS(0) STEPS(1) STEPS(2) STEPS(3) STEPS(4)
       fi;
       d_step { begin_step(); apply(); end_step() }
     }
  od
}
