/* A replica erases nothing that no remaining replica has (R3), for one span.
 *
 * Four nodes take turns in a roster of three. Each learns of a change at any later time, so one
 * that has left may not know it, and may be brought back before it does. The Hello that a replica
 * last had from a peer may be of any age.
 */

#include "notation.pml"

#define TERMS 3

#define ERASES_AT_ONCE      1
#define TRUSTS_AN_OLD_HELLO 2

#define FIRST_KEEPER_ERASES 1

mtype = { Replace, Learn, Greet, Fetch, Erase };

byte term, outside[TERMS + 1], knows[4];
byte has = 1;        /* a set of nodes */
byte had_it_in[16];  /* by hearer and sender: 1 + the sender's term, or 0 if it lacked the span */

hidden byte last_copy_stays;

#define HAS_LEFT(r) (outside[knows[r]] == (r))
#define VOUCHES(p, r) (had_it_in[4 * (r) + (p)] > (BUG == TRUSTS_AN_OLD_HELLO -> 0 : knows[r]))
#define MAY_ERASE(r) \
  (VOUCHES(0, r) || VOUCHES(1, r) || VOUCHES(2, r) || VOUCHES(3, r) || BUG == ERASES_AT_ONCE)

inline apply() {
  if
  :: op == Replace -> term++; outside[term] = who
  :: op == Learn -> knows[who]++
  :: op == Greet -> had_it_in[4 * who + which] = 1 + knows[which]
  :: op == Fetch -> has = has | BIT(who)
  :: op == Erase -> has = has & ~BIT(who); for (r : 0 .. 3) { had_it_in[4 * who + r] = 0 }
  fi
}

#define PAIR(r, p) \
  :: IN(p, has) && !HAS_LEFT(p) -> op = Greet; who = r; which = p \
  :: IN(p, has) && !HAS_LEFT(r) -> op = Fetch; who = r; which = p

/* The fourth node never has room for the span. */
#define STEPS(r) \
  :: term < TERMS && outside[term] != r -> op = Replace; who = r \
  :: knows[r] < term -> op = Learn; who = r \
  :: HAS_LEFT(r) && MAY_ERASE(r) -> op = Erase; who = r \
  PAIR(r, (r + 1) % 3) PAIR(r, (r + 2) % 3)

active proctype group() {
  outside[0] = 3;
end:
  do
  :: atomic {
       if
       STEPS(0) STEPS(1) STEPS(2)
       :: term < TERMS && outside[term] != 3 -> op = Replace; who = 3
       fi;
       d_step {
         begin_step(); apply();
         CHECK(last_copy_stays, has != 0);
         CHECK(goal_not_reached, !(GOAL == FIRST_KEEPER_ERASES && !IN(0, has)));
         end_step()
       }
     }
  od
}
