/* The span that a forced term gives up (I8).
 *
 * One writer sends a batch for each instant, at most LEAD ahead of the time. A term of two replicas
 * may end its stream, and open a second, whose batches differ. A replica may restart once, with an
 * empty disk or with any earlier image of its own. The operator then forces a term on any one
 * replica, or on any two of which one has restarted. No step says which replicas are down.
 */

#include "notation.pml"

#define NOTHING_IS_MARKED     1
#define STARTS_AT_WHAT_IS_HELD 2
#define ENDS_AT_THE_CLOCK     3
#define ONE_IS_A_WITNESS      4
#define TWO_DISKS_ARE_PROOF   5

#define OUTAGE_IS_SPARED 1
#define NOTHING_IS_LOST  2

#define LAST 4
#define LEAD 1
#define UP_TO(instant) (BIT((instant) + 1) - 2)

byte time;
byte held[3], final[3];   /* a seal, and the frontier that the replica knows of */
byte in_second;           /* replicas that are in the second term */
byte cut = LAST;          /* the first stream's end */
bit  has_second;
byte stable;
byte unverified, started; /* the replica that has restarted, and when */
bit  forced, reached;

hidden byte P3_old_answer_or_lost;

mtype = { Tick, Store, Deliver, Term, Join, Restart, Force };

/* The instants at which a replica has a batch that the group's history does not. */
#define WRONG(r) (has_second && !IN(r, in_second) -> UP_TO(held[r]) & ~UP_TO(cut) : 0)
#define SAME_TERM(a, b) (IN(a, in_second) == has_second && IN(b, in_second) == has_second)

inline force() {
  f = 0; n = 0; x = 0; s = 0;
  for (r : 0 .. 2) { s = s | (IN(r, set & in_second) -> BIT(r) : 0) }
  s = (s == 0 -> set : s);   /* those with the base config */
  for (r : 0 .. 2) {
    if
    :: IN(r, set) -> f = MAX(f, (BUG == STARTS_AT_WHAT_IS_HELD -> held[r] : final[r]))
    :: else
    fi;
    if
    :: IN(r, s) -> n = MAX(n, held[r]); x = x | WRONG(r)
    :: else
    fi
  }
  ok = (set & (set - 1)) != 0;
  e = ((ok || (BUG == ONE_IS_A_WITNESS && set == unverified)) -> started : time);
  e = MAX(f, e + (BUG == ENDS_AT_THE_CLOCK -> 0 : LEAD));
  t = (BUG == NOTHING_IS_MARKED || (BUG == TWO_DISKS_ARE_PROOF && ok) -> 0 : UP_TO(e) & ~UP_TO(f));
  /* An answer has every batch up to its instant, so one that is wrong or missing spoils the rest. */
  x = x | (UP_TO(LAST) & ~UP_TO(n));
  for (i : 1 .. LAST) {
    CHECK(P3_old_answer_or_lost, i > stable || (x & UP_TO(i)) == 0 || IN(i, t))
  }
  forced = 1;
  reached = (GOAL == OUTAGE_IS_SPARED && t != 0 && e < time) || (GOAL == NOTHING_IS_LOST && t == 0)
}

inline apply() {
  if
  :: op == Tick -> time++
  :: op == Store -> held[who]++
  :: op == Deliver ->
     n = MIN(held[who], held[which]); stable = MAX(stable, n); final[who] = MAX(final[who], n)
  :: op == Term ->
     has_second = 1; in_second = set; cut = MAX(held[who], held[which]); stable = MAX(stable, cut);
     held[who] = cut; held[which] = cut
  :: op == Join -> in_second = in_second | BIT(who); held[who] = cut
  :: op == Restart ->
     unverified = BIT(who); started = time;
     held[who] = arg; final[who] = MIN(final[who], arg);
     in_second = (arg < cut -> in_second & ~BIT(who) : in_second)
  :: op == Force -> force()
  fi;
  CHECK(goal_not_reached, !reached)
}

/* A replica that has restarted delivers nothing, until a term of all three has verified it. */
#define PAIR_STEPS(a, b) \
  :: SAME_TERM(a, b) && ((BIT(a) | BIT(b)) & unverified) == 0 -> op = Deliver; who = a; which = b \
  :: a < b && !has_second && ((BIT(a) | BIT(b)) & unverified) == 0 -> \
     op = Term; who = a; which = b; set = BIT(a) | BIT(b) \
  :: IN(a, unverified) -> op = Force; set = BIT(a) | BIT(b)

#define REPLICA_STEPS(r) \
  :: held[r] < MIN(LAST, time + LEAD) -> op = Store; who = r \
  :: has_second && !IN(r, in_second) -> op = Join; who = r \
  :: unverified == 0 -> op = Restart; who = r; select(arg : 0 .. held[r]) \
  :: op = Force; set = BIT(r)

active proctype group() {
end:
  do
  :: atomic {
       !forced ->
       if
       :: time < LAST -> op = Tick
       REPLICA_STEPS(0) REPLICA_STEPS(1) REPLICA_STEPS(2)
       PAIR_STEPS(0, 1) PAIR_STEPS(1, 0) PAIR_STEPS(0, 2) PAIR_STEPS(2, 0)
       PAIR_STEPS(1, 2) PAIR_STEPS(2, 1)
       fi;
       d_step { begin_step(); apply(); end_step() }
     }
  od
}
