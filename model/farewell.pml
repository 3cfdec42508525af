/* What a replica leaves with a peer when it stops cleanly (S4).
 *
 * Replica B stops and starts, each time from any copy of its disk. Its `level` stands for its
 * promise and its batches, and rises with each term that it works in. Peers A and C stay up. B
 * may make a majority with either alone once it is trusted, which it must be only with the highest
 * level that it ever had. A farewell may come late, or twice.
 */

#include "notation.pml"

#define STARTS 4
#define LEVELS 5

#define TELLS_BOTH     1
#define VOUCHES_TWICE  2
#define IGNORES_NAMES  3   /* of a term that the two peers make */
#define TAKES_IT_LATE  4

#define GOES_ON_WITH_ONE_PEER 1

#define NOBODY 0

byte incarnation = 1, level = 1, highest = 1, term = 1;
bit  trusted = 1;
byte named_in[2 * (STARTS + 1)];   /* for each peer and incarnation, the last term to name it */
byte sent_to[STARTS + 1], sent_level[STARTS + 1];   /* by the incarnation that left */
byte kept_level[2], kept_for[2];

hidden byte T3_trusted_disk_is_not_old;

#define NAMED(p, i) named_in[(p) * (STARTS + 1) + (i)]
#define SPARES(p, leaver, i) ((i) == (leaver) || NAMED(p, i) <= sent_level[leaver])

mtype = { Begin, Work, Verify, Stop, Crash, Hear, Vouch };

inline start_again() { incarnation++; trusted = 0; level = arg }

inline apply() {
  if
  :: op == Begin ->   /* a term that comes to nothing, and may name an incarnation that has gone */
     term++; NAMED(who, which) = term
  :: op == Work -> term++; NAMED(who, incarnation) = term; level = term; highest = term
  :: op == Verify ->
     term++; level = term; highest = term; trusted = 1;
     for (r : 0 .. 1) {
       NAMED(r, incarnation) = term;
       kept_for[r] = (kept_for[r] == NOBODY && BUG != IGNORES_NAMES -> incarnation : kept_for[r])
     }
  :: op == Stop ->
     sent_to[incarnation] = (BUG == TELLS_BOTH -> 3 : BIT(who)); sent_level[incarnation] = level;
     start_again()
  :: op == Crash -> start_again()
  :: op == Hear -> kept_level[who] = sent_level[which]; kept_for[who] = NOBODY
  :: op == Vouch ->
     kept_for[who] = incarnation; trusted = (level >= kept_level[who]);
     CHECK(goal_not_reached, !(GOAL == GOES_ON_WITH_ONE_PEER && trusted))
  fi
}

#define ANY_COPY \
  if :: arg = 1 :: highest >= 2 -> arg = 2 :: highest >= 3 -> arg = 3 \
  :: highest >= 4 -> arg = 4 :: arg = highest fi

#define HEAR(p, leaver) \
  :: IN(p, sent_to[leaver]) && sent_level[leaver] > kept_level[p] \
     && (SPARES(p, leaver, 1) && SPARES(p, leaver, 2) && SPARES(p, leaver, 3) \
         && SPARES(p, leaver, 4) || BUG == TAKES_IT_LATE) -> \
     op = Hear; who = p; which = leaver

#define PEER_STEPS(p) \
  :: term < LEVELS -> op = Begin; who = p; select(which : 1 .. incarnation) \
  :: trusted && term < LEVELS -> op = Work; who = p \
  :: trusted && incarnation < STARTS -> op = Stop; who = p; ANY_COPY \
  HEAR(p, 1) HEAR(p, 2) HEAR(p, 3) \
  :: !trusted && kept_level[p] > 0 \
     && (kept_for[p] == NOBODY || kept_for[p] == incarnation || BUG == VOUCHES_TWICE) -> \
     op = Vouch; who = p

active proctype group() {
end:
  do
  :: atomic {
       if
       PEER_STEPS(0) PEER_STEPS(1)
       :: !trusted && term < LEVELS -> op = Verify
       :: incarnation < STARTS -> op = Crash; ANY_COPY
       fi;
       d_step {
         begin_step(); apply();
         CHECK(T3_trusted_disk_is_not_old, !trusted || level == highest);
         end_step()
       }
     }
  od
}
