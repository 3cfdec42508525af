/* A node that was moved while its old process only hung (T9).
 *
 * Processes 2 and 3 are the same node. 3 starts with an empty disk, and 2 may act at any time.
 * A term is built in one step, and its two verified reporters accept it, as its first members.
 */

#include "notation.pml"

#define OWN_WORD_IS_ENOUGH 1
#define ANY_FIRST_MEMBERS  2

#define NEW_PROCESS_VOTES 1

#define TERMS_MAX 4
#define TWINS 12

byte accepted[4];
byte names[TERMS_MAX + 1] = 2;   /* which of the twins each term names */
byte terms, verified = 7, holds;
bit  acked, reached;

hidden byte P2_not_cut_off;

#define LATER(a, b) (accepted[a] > accepted[b] -> accepted[a] : accepted[b])
#define COUNTS(p, q) \
  (IN(p, verified) && (!IN(p, TWINS) || names[LATER(p, q)] == p || BUG == OWN_WORD_IS_ENOUGH))

#define SECOND_MEMBER (BUG == ANY_FIRST_MEMBERS && which == 1 -> arg : which)

mtype = { Ack, Term };

inline apply() {
  if
  :: op == Ack -> holds = holds | BIT(who) | BIT(which); acked = 1
  :: op == Term ->
     CHECK(P2_not_cut_off, !acked || IN(who, holds) || IN(which, holds));
     terms++; names[terms] = arg;
     for (r : 0 .. 3) {
       if
       :: r == who || r == SECOND_MEMBER || (set && (r == arg || !IN(r, TWINS))) ->
          accepted[r] = terms; verified = verified | BIT(r); holds = holds | acked << r
       :: else
       fi
     }
     reached = GOAL == NEW_PROCESS_VOTES && which == 3
  fi;
  CHECK(goal_not_reached, !reached)
}

/* With `set`, the third replica hears of the term too. */
#define PAIR(p, q) \
  :: IN(p, verified) && IN(q, verified) && accepted[p] == accepted[q] -> op = Ack; who = p; which = q \
  :: terms < TERMS_MAX && COUNTS(p, q) && COUNTS(q, p) -> op = Term; who = p; which = q; \
     if :: q != 3 -> arg = 2 :: q != 2 -> arg = 3 fi; if :: set = 0 :: set = 1 fi

active proctype group() {
end:
  do
  :: atomic {
       if
       PAIR(0, 1) PAIR(0, 2) PAIR(0, 3) PAIR(1, 2) PAIR(1, 3)
       fi;
       d_step { begin_step(); apply(); end_step() }
     }
  od
}
