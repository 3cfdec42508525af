/* A trigger's progress holds the retention back (E1), for one fault that has outlived the retention.
 *
 * Two watchers find the fault, tell the directory of it, and log how far they have got. Either may
 * restart. The group takes the directory's settings at any later time, each version whole.
 * While the fault's class is down, either may tell of a later fault in another class.
 */

#include "notation.pml"

#define PROGRESS_BEFORE_FIRING 1
#define RETENTION_ALONE        2
#define AHEAD_IS_PROGRESS      3

#define RETENTION_GOES_ON 1

mtype = { Find, Tell, TellAhead, Note, Restart, Learn, Expire };

byte passed, untold;           /* sets of watchers */
bit held, noted;               /* in the directory's log */
bit group_held, group_noted, deleted;

hidden byte fault_is_kept;

inline apply() {
  if
  :: op == Find -> passed = passed | BIT(who); untold = untold | BIT(who)
  :: op == Tell -> held = held || !noted; noted = 1; untold = untold & ~BIT(who)
  :: op == TellAhead -> noted = noted || BUG == AHEAD_IS_PROGRESS
  :: op == Note -> noted = 1
  :: op == Restart -> passed = passed & ~BIT(who) | noted << who; untold = untold & ~BIT(who)
  :: op == Learn -> group_held = held; group_noted = noted
  :: op == Expire -> deleted = deleted || !group_held
  fi
}

#define STEPS(w) \
  :: !IN(w, passed) -> op = Find; who = w \
  :: IN(w, untold) -> op = Tell; who = w \
  :: IN(w, passed) && (!IN(w, untold) || BUG == PROGRESS_BEFORE_FIRING) -> op = Note; who = w \
  :: op = TellAhead; who = w \
  :: op = Restart; who = w

active proctype cluster() {
end:
  do
  :: atomic {
       if
       :: op = Learn
       :: group_noted || BUG == RETENTION_ALONE -> op = Expire
       STEPS(0) STEPS(1)
       fi;
       d_step {
         begin_step(); apply();
         CHECK(fault_is_kept, !deleted);
         CHECK(goal_not_reached, !(GOAL == RETENTION_GOES_ON && op == Expire));
         end_step()
       }
     }
  od
}
