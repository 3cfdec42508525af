/* The note that a replica keeps outside its disk, for after a crash of its process (S5).
 *
 * Replica B crashes or stops, and starts on either of two machines from any copy of its disk. Its
 * `level` stands for its promise and its batches. It may make a majority with either peer alone
 * once it is trusted, which it must be only with the highest level that it ever showed. A machine
 * may reboot, a farewell may be late or lost, and a peer may restart and forget all that it heard.
 */

#include "notation.pml"

#define STARTS 4
#define LEVELS 4

#define ANY_RUN_WRITES_IT   1
#define NOTES_AFTER_SENDING 2
#define IGNORES_NAMES       3
#define ANY_PEER_VOUCHES    4
#define KEPT_AT_A_FAREWELL  5   /* with both witnesses */
#define KEPT_AT_A_START     6   /* and still there once that run is trusted */
#define TWO_HEIRS           7

#define GOES_ON_AFTER_TWO_CRASHES 1
#define A_RUN_IS_PASSED_OVER      2

byte incarnation = 1, level = 1, highest = 1;
bit  trusted = 1, machine;
byte witnesses = 3;   /* the peers that have not restarted since B's accepted term named them */

/* On each machine. A note covers its writer's forerunners there, and the runs that left it alone. */
byte note_by[2], note_level[2], note_witnesses[2], note_covers[2];

byte named_in[2 * (STARTS + 1)];   /* for each peer and incarnation, the last term to name it */
byte heir_of[2 * (STARTS + 1)];    /* and the run that got its pledges */
byte sent_by, sent_level, sent_to; /* a farewell on its way */
byte kept_level[2], kept_by[2];    /* S4 */
byte vouched;
bit  passed_over;

hidden byte T3_trusted_disk_is_not_old;

#define NAMED(p, i) named_in[(p) * (STARTS + 1) + (i)]
#define HEIR(p, i) heir_of[(p) * (STARTS + 1) + (i)]
#define SPARES(p, i, covers, term) (IN(i, covers) || NAMED(p, i) <= (term))
#define UNSUCCEEDED(p, covers, term) \
  (SPARES(p, 1, covers, term) && SPARES(p, 2, covers, term) && SPARES(p, 3, covers, term) \
   && SPARES(p, 4, covers, term))

mtype = { Note, Work, Verify, Stop, Crash, Reboot, Forget, Keep, Vouch, VouchByFarewell };

inline write_note() {
  note_by[machine] = incarnation; note_level[machine] = level; note_witnesses[machine] = witnesses;
  note_covers[machine] = note_covers[machine] | BIT(incarnation)
}

inline remove_note() {
  note_by[machine] = 0; note_level[machine] = 0; note_witnesses[machine] = 0;
  note_covers[machine] = 0
}

inline start_again() {
  incarnation++; trusted = 0; level = arg; machine = which;
  note_covers[machine] = (note_by[machine] != 0 -> note_covers[machine] | BIT(incarnation) : 0)
}

/* With `set`, the memory is full: a replica that cannot write its note removes the one there. */
inline next_term() {
  highest++; level = highest; witnesses = 3;
  if
  :: set && (BUG != KEPT_AT_A_START || note_by[machine] == incarnation) -> remove_note()
  :: !set && BUG != NOTES_AFTER_SENDING -> write_note()
  :: else
  fi
}

inline meet(p) {
  HEIR(p, kept_by[p]) = (kept_by[p] != 0 && HEIR(p, kept_by[p]) == 0 -> incarnation
                                                                     : HEIR(p, kept_by[p]))
}

inline lose_farewell() { sent_by = 0; sent_level = 0; sent_to = 0 }

inline apply() {
  if
  :: op == Note -> write_note()
  :: op == Work -> next_term(); NAMED(who, incarnation) = highest; meet(who)
  :: op == Verify ->
     next_term(); trusted = 1;
     for (r : 0 .. 1) { NAMED(r, incarnation) = highest; meet(r) }
  :: op == Stop ->
     sent_by = incarnation; sent_level = level; sent_to = who;
     write_note();
     note_witnesses[machine] = (BUG == KEPT_AT_A_FAREWELL -> witnesses : witnesses & BIT(who));
     if :: set -> remove_note() :: else fi;
     start_again()
  :: op == Crash -> start_again()
  :: op == Reboot -> remove_note(); start_again()
  :: op == Forget ->
     for (r : 1 .. STARTS) { NAMED(who, r) = 0; HEIR(who, r) = 0 }
     for (r : 0 .. 1) { note_witnesses[r] = note_witnesses[r] & ~BIT(who) }
     witnesses = witnesses & ~BIT(who); kept_level[who] = 0; kept_by[who] = 0;
     if :: sent_to == who -> lose_farewell() :: else fi
  :: op == Keep -> kept_by[who] = sent_by; kept_level[who] = sent_level; lose_farewell()
  :: op == Vouch ->
     HEIR(who, note_by[machine]) = incarnation; trusted = (level >= note_level[machine]);
     vouched = (GOAL == GOES_ON_AFTER_TWO_CRASHES -> vouched + trusted : 0);
     passed_over = (GOAL == A_RUN_IS_PASSED_OVER && trusted && note_by[machine] == 1
                    && IN(2, note_covers[machine]) && incarnation == 3)
  :: op == VouchByFarewell -> meet(who); trusted = (level >= kept_level[who])
  fi
}

#define ANY_START select(which : 0 .. 1); select(arg : 1 .. highest)

#define PEER_STEPS(p) \
  :: trusted && highest < LEVELS -> op = Work; who = p; select(set : 0 .. 1) \
  :: trusted && incarnation < STARTS -> op = Stop; who = p; select(set : 0 .. 1); ANY_START \
  :: op = Forget; who = p \
  :: sent_by != 0 && sent_to == p && UNSUCCEEDED(p, BIT(sent_by), sent_level) -> op = Keep; who = p \
  :: !trusted && note_by[machine] != 0 \
     && (IN(p, note_witnesses[machine]) || BUG == ANY_PEER_VOUCHES) \
     && (UNSUCCEEDED(p, note_covers[machine], note_level[machine]) || BUG == IGNORES_NAMES) \
     && (IN(HEIR(p, note_by[machine]), note_covers[machine] | 1) || BUG == TWO_HEIRS) -> \
     op = Vouch; who = p \
  :: !trusted && kept_by[p] != 0 && IN(HEIR(p, kept_by[p]), BIT(incarnation) | 1) -> \
     op = VouchByFarewell; who = p

active proctype group() {
end:
  do
  :: atomic {
       if
       PEER_STEPS(0) PEER_STEPS(1)
       :: trusted || BUG == ANY_RUN_WRITES_IT -> op = Note
       :: !trusted && highest < LEVELS -> op = Verify; select(set : 0 .. 1)
       :: incarnation < STARTS -> op = Crash; ANY_START
       :: incarnation < STARTS -> op = Reboot; ANY_START
       fi;
       d_step {
         begin_step(); apply();
         CHECK(T3_trusted_disk_is_not_old, !trusted || level == highest);
         CHECK(goal_not_reached, vouched < 2 && !passed_over);
         end_step()
       }
     }
  od
}
