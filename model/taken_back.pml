/* A group takes history back from a folder that a forced recovery set aside (E8).
 *
 * Branch 0 is the first. A forced recovery starts a branch from any other, at an instant up to which
 * that one is final, and gives up a span. The abandoned branch may go on. A replica of any branch
 * that lacks files then takes the records of some instant from a copy of any other. The records of
 * an instant are named by the branch that saved them.
 */

#include "notation.pml"

#define BRANCHES 3
#define LAST     4

#define ANY_INSTANT_IS_SHARED 1
#define ONLY_THE_ASKERS_SPANS 2

#define TAKES_FROM_AFTER_A_RECOVERY 1

byte branches = 1;
byte final[BRANCHES], starts_after[BRANCHES];
byte recoveries[BRANCHES];   /* the spans that each lists, by the branches that they began */
byte saved_by[BRANCHES * (LAST + 1)];

hidden byte P3_same_answer;

#define SAVED(b, instant) saved_by[(b) * (LAST + 1) + (instant)]

mtype = { Save, Force, Take };

inline apply() {
  if
  :: op == Save -> final[who]++; SAVED(who, final[who]) = who + 1
  :: op == Force ->
     for (i : 1 .. LAST) { SAVED(branches, i) = (i <= arg -> SAVED(who, i) : 0) }
     final[branches] = arg; starts_after[branches] = arg;
     recoveries[branches] = recoveries[who] | BIT(branches);
     branches++
  :: op == Take ->
     s = recoveries[who] ^ recoveries[which];
     s = (BUG == ONLY_THE_ASKERS_SPANS -> s & recoveries[who] : (BUG == ANY_INSTANT_IS_SHARED -> 0 : s));
     t = final[which];
     for (r : 1 .. BRANCHES - 1) { t = (IN(r, s) -> MIN(t, starts_after[r]) : t) }
     x = SAVED(which, arg);
     CHECK(P3_same_answer, arg > t || x == SAVED(who, arg));
     CHECK(goal_not_reached, !(GOAL == TAKES_FROM_AFTER_A_RECOVERY && arg <= t && who != which && x > 1))
  fi
}

#define STEPS(b) \
  :: b < branches && final[b] < LAST -> op = Save; who = b \
  :: b < branches && branches < BRANCHES -> op = Force; who = b; select(arg : 0 .. final[b]) \
  :: b < branches && final[b] > 0 -> \
     op = Take; who = b; select(which : 0 .. branches - 1); select(arg : 1 .. final[b])

active proctype group() {
end:
  do
  :: atomic {
       if
       STEPS(0) STEPS(1) STEPS(2)
       fi;
       d_step { begin_step(); apply(); end_step() }
     }
  od
}
