/* Retention and holds (E1 to E4), for one span that was saved at time 0.
 *
 * Each replica counts some of the time that passes, and a restart loses what it has not saved. Its
 * wall clock says anything. A hold commits, and each replica learns of it at any later time. A step
 * of expiry takes a while, and a copy may come at any time.
 */

#include "notation.pml"

#define RETENTION 1

#define BY_THE_WALL_CLOCK       1
#define CONFIRMED_DURING_A_STEP 2
#define CONFIRMED_BY_ONE        3
#define COPY_DROPS_A_HOLD       4

#define HOLD_COMES_BACK 1

mtype = { Tick, Save, Restart, Commit, Learn, Plan, Delete, Confirm, Copy };

byte time, count[3], saved[3];
byte has = 7, knows, stepping;   /* sets of replicas */
bit committed, confirmed, came_back;

hidden byte nothing_expires_early, hold_is_on_a_majority;

#define TWO_OR_MORE(replicas) ((replicas) == 3 || (replicas) >= 5)
#define VOUCH (knows & has & (BUG == CONFIRMED_DURING_A_STEP -> 7 : ~stepping))
#define MAY_CONFIRM (BUG == CONFIRMED_BY_ONE -> VOUCH != 0 : TWO_OR_MORE(VOUCH))
#define IS_OLD(r) (count[r] >= RETENTION || BUG == BY_THE_WALL_CLOCK)
#define MAY_COPY(r, p) (!IN(r, stepping))

inline apply() {
  if
  :: op == Tick -> time++; for (r : 0 .. 2) { count[r] = count[r] + IN(r, set) }   /* E1 */
  :: op == Save -> saved[who] = count[who]
  :: op == Restart -> count[who] = saved[who]; stepping = stepping & ~BIT(who)
  :: op == Commit -> committed = 1
  :: op == Learn -> knows = knows | BIT(who)
  :: op == Plan -> stepping = stepping | BIT(who)
  :: op == Delete -> has = has & ~BIT(who); stepping = stepping & ~BIT(who)
  :: op == Confirm -> confirmed = 1                                                /* E3 */
  :: op == Copy ->                                                                 /* E4 */
     ok = IN(which, has) && IN(who, has | knows) ||
          IN(who, has) && IN(who, knows) && BUG != COPY_DROPS_A_HOLD;
     came_back = came_back || (GOAL != 0 && confirmed && ok && !IN(who, has));
     has = has & ~BIT(who) | ok << who;
     count[who] = saved[which]
  fi
}

#define COPY(r, p) :: MAY_COPY(r, p) -> op = Copy; who = r; which = p
#define STEPS(r) \
  :: op = Save; who = r \
  :: op = Restart; who = r \
  :: committed -> op = Learn; who = r \
  :: IS_OLD(r) && !IN(r, knows) -> op = Plan; who = r \
  :: IN(r, stepping) -> op = Delete; who = r \
  COPY(r, (r + 1) % 3) COPY(r, (r + 2) % 3)

active proctype group() {
end:
  do
  :: atomic {
       if
       :: time < RETENTION -> op = Tick; select(set : 0 .. 7)
       :: op = Commit
       :: MAY_CONFIRM -> op = Confirm
       STEPS(0) STEPS(1) STEPS(2)
       fi;
       d_step {
         begin_step(); apply();
         CHECK(nothing_expires_early, has == 7 || time >= RETENTION);
         CHECK(hold_is_on_a_majority, !confirmed || TWO_OR_MORE(has));
         CHECK(goal_not_reached, !(GOAL == HOLD_COMES_BACK && came_back));
         end_step()
       }
     }
  od
}
