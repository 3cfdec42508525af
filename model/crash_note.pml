/* The note that a replica keeps outside its disk, for after a crash of its process (S5).
 *
 * Replica B crashes or stops, and starts on either of two machines from any copy of its disk. Its
 * `level` stands for its promise and its batches. It may make a majority with either peer alone
 * once it is trusted, which it must be only with the highest level that it ever showed. A machine
 * may reboot, and a peer may restart and forget whom the terms have named.
 */

#include "notation.pml"

#define STARTS 4
#define LEVELS 4

#define ANY_RUN_WRITES_IT   1
#define NOTES_AFTER_SENDING 2
#define IGNORES_NAMES       3
#define ANY_PEER_VOUCHES    4
#define KEPT_AT_A_FAREWELL  5
#define KEPT_AT_A_START     6

#define GOES_ON_AFTER_TWO_CRASHES 1

byte incarnation = 1, level = 1, highest = 1, accepted = 1, term = 1;
bit  trusted = 1, machine;
byte witnesses = 3;   /* the peers that have not restarted since B's accepted term named them */
byte note_by[2], note_level[2], note_term[2], note_witnesses[2];   /* on each machine */
byte found_by, found_level, found_term, found_witnesses;           /* what this start took */
byte named_in[2 * (STARTS + 1)];   /* for each peer and incarnation, the last term to name it */
byte kept_level[2], kept_for[2];   /* S4 */
byte vouched;

hidden byte T3_trusted_disk_is_not_old;

#define NAMED(p, i) named_in[(p) * (STARTS + 1) + (i)]
#define SPARES(p, i) ((i) == found_by || (i) == incarnation || NAMED(p, i) <= found_term)

mtype = { Note, Work, Verify, Stop, Crash, Reboot, Forget, Vouch, VouchByFarewell };

inline write_note() {
  note_by[machine] = incarnation; note_level[machine] = level;
  note_term[machine] = accepted; note_witnesses[machine] = witnesses
}

inline start_again() {
  incarnation++; trusted = 0; level = arg; machine = which;
  found_by = note_by[machine]; found_level = note_level[machine];
  found_term = note_term[machine]; found_witnesses = note_witnesses[machine];
  note_by[machine] = (BUG == KEPT_AT_A_START -> found_by : 0)
}

/* With `set`, the memory is full: a replica that cannot write its note removes its own. */
inline next_term() {
  term++; level = term; highest = term; accepted = term; witnesses = 3;
  if
  :: set -> note_by[machine] = (note_by[machine] == incarnation -> 0 : note_by[machine])
  :: !set && BUG != NOTES_AFTER_SENDING -> write_note()
  :: else
  fi
}

inline apply() {
  if
  :: op == Note -> write_note()
  :: op == Work -> next_term(); NAMED(who, incarnation) = term
  :: op == Verify ->
     next_term(); trusted = 1;
     for (r : 0 .. 1) {
       NAMED(r, incarnation) = term;
       kept_for[r] = (kept_for[r] == 0 -> incarnation : kept_for[r])
     }
  :: op == Stop ->
     kept_level[who] = level; kept_for[who] = 0;
     note_by[machine] = (BUG == KEPT_AT_A_FAREWELL -> note_by[machine] : 0);
     start_again()
  :: op == Crash -> start_again()
  :: op == Reboot -> note_by[machine] = 0; start_again()
  :: op == Forget ->
     for (r : 1 .. STARTS) { NAMED(who, r) = 0 }
     for (r : 0 .. 1) { note_witnesses[r] = note_witnesses[r] & ~BIT(who) }
     witnesses = witnesses & ~BIT(who); found_witnesses = found_witnesses & ~BIT(who);
     kept_level[who] = 0
  :: op == Vouch ->
     trusted = (level >= found_level);
     vouched = (GOAL != 0 -> vouched + trusted : 0)
  :: op == VouchByFarewell -> kept_for[who] = incarnation; trusted = (level >= kept_level[who])
  fi
}

#define ANY_START select(which : 0 .. 1); select(arg : 1 .. highest)

#define PEER_STEPS(p) \
  :: trusted && term < LEVELS -> op = Work; who = p; select(set : 0 .. 1) \
  :: trusted && incarnation < STARTS -> op = Stop; who = p; ANY_START \
  :: op = Forget; who = p \
  :: !trusted && found_by != 0 && (IN(p, found_witnesses) || BUG == ANY_PEER_VOUCHES) \
     && (SPARES(p, 1) && SPARES(p, 2) && SPARES(p, 3) && SPARES(p, 4) || BUG == IGNORES_NAMES) -> \
     op = Vouch; who = p \
  :: !trusted && kept_level[p] > 0 && (kept_for[p] == 0 || kept_for[p] == incarnation) -> \
     op = VouchByFarewell; who = p

active proctype group() {
end:
  do
  :: atomic {
       if
       PEER_STEPS(0) PEER_STEPS(1)
       :: trusted || BUG == ANY_RUN_WRITES_IT -> op = Note
       :: !trusted && term < LEVELS -> op = Verify; select(set : 0 .. 1)
       :: incarnation < STARTS -> op = Crash; ANY_START
       :: incarnation < STARTS -> op = Reboot; ANY_START
       fi;
       d_step {
         begin_step(); apply();
         CHECK(T3_trusted_disk_is_not_old, !trusted || level == highest);
         CHECK(goal_not_reached, !(GOAL == GOES_ON_AFTER_TWO_CRASHES && vouched == 2));
         end_step()
       }
     }
  od
}
