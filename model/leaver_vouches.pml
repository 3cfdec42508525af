/* The replica that is leaving keeps the farewell of one that stays (S4, S5, R1).
 *
 * B stays, and L leaves. The third replica and the newcomer take part in every term. B stops and
 * starts from any copy of its disk. Its `level` stands for its promise and its batches, and once it
 * is trusted that must be the highest that it ever had. A term needs L only while L has a vote, and
 * B is not trusted or takes no part.
 */

#include "notation.pml"

#define STARTS 4
#define TERMS  7

#define JOINT_IS_NO_DIFFERENT 1
#define IGNORES_THE_PROMISE   2   /* that B had made above the joint config */
#define OUTLASTS_A_TERM       3

#define GOES_ON_DURING_THE_COPY 1
#define GOES_ON_WHILE_JOINT     2

#define PLAIN   0
#define COPYING 1
#define JOINT   2
#define DROPPED 3

byte term = 1, phase = COPYING, named = 1;      /* the committed config, and the B that it names */
byte incarnation = 1, level = 1, highest = 1;
byte accepted = 1, accepted_phase = COPYING;    /* by B, and zero if by another incarnation */
byte accepted_by_any = 1;
bit  trusted = 1;
byte promised_by_l = 1;
byte kept_by, kept_level, kept_accepted, kept_phase, heir;

hidden byte T3_trusted_disk_is_not_old;

mtype = { Term, Accept, Stop, Crash, Vouch };

#define MAY_KEEP \
  (accepted_phase != DROPPED \
   && (accepted_phase != JOINT || level == accepted || BUG == JOINT_IS_NO_DIFFERENT \
       || BUG == IGNORES_THE_PROMISE))
#define HAS_LAPSED \
  (kept_phase == JOINT && promised_by_l > kept_accepted && BUG != JOINT_IS_NO_DIFFERENT \
   && BUG != OUTLASTS_A_TERM)

inline start_again() { incarnation++; trusted = 0; level = arg; accepted = 0 }

/* `who` says whether B takes part, `set` whether L does, and `which` is the next phase. */
inline apply() {
  if
  :: op == Term ->
     term++; phase = which;
     if :: who -> named = incarnation; level = (trusted -> term : level); highest = MAX(highest, level) :: else fi;
     if
     :: set -> promised_by_l = term; heir = (kept_by != 0 && heir == 0 && named != kept_by -> named : heir)
     :: else
     fi
  :: op == Accept ->
     accepted = term; accepted_by_any = term; accepted_phase = phase;
     level = term; highest = term; trusted = 1
  :: op == Stop ->
     kept_by = incarnation; kept_level = level; kept_accepted = accepted; kept_phase = accepted_phase;
     heir = 0; start_again()
  :: op == Crash -> start_again()
  :: op == Vouch ->
     heir = incarnation; trusted = (level >= kept_level);
     CHECK(goal_not_reached, !(trusted && GOAL == GOES_ON_DURING_THE_COPY && kept_phase == COPYING));
     CHECK(goal_not_reached, !(trusted && GOAL == GOES_ON_WHILE_JOINT && kept_phase == JOINT))
  fi
}

/* R1. A step forward waits until the whole new roster has accepted the last config. */
#define NEXT_PHASE \
  if \
  :: which = phase \
  :: phase == PLAIN || (phase != DROPPED && accepted_by_any == term) -> which = phase + 1 \
  :: phase == COPYING || phase == JOINT -> which = PLAIN \
  fi

active proctype group() {
end:
  do
  :: atomic {
       if
       :: term < TERMS ->
          op = Term; select(who : 0 .. 1); NEXT_PHASE;
          if :: phase != DROPPED -> set = 1 :: phase == DROPPED || (who && trusted) -> set = 0 fi
       :: named == incarnation && accepted != term -> op = Accept
       :: trusted && accepted != 0 && incarnation < STARTS && MAY_KEEP -> op = Stop; select(arg : 1 .. highest)
       :: incarnation < STARTS -> op = Crash; select(arg : 1 .. highest)
       :: !trusted && kept_by != 0 && (heir == 0 || heir == incarnation) && !HAS_LAPSED -> op = Vouch
       fi;
       d_step {
         begin_step(); apply();
         CHECK(T3_trusted_disk_is_not_old, !trusted || level == highest);
         end_step()
       }
     }
  od
}
