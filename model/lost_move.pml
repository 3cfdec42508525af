/* A change of class that the directory has lost, and a reader of the new class.
 *
 * The change raises the new group's version of the labels, and the sensor's writer then notes the
 * move in the old group. The directory goes back to before the change. Its new writer hears the
 * groups in any order, or never, while labels are changed. A reader trusts the catalogue unless the
 * new group shows a higher version than the catalogue gives it.
 */

#include "notation.pml"

#define ONLY_STABLE_MOVES 1
#define ONE_REPLICA       2
#define RAISE_UNHEARD     3

#define MOVE_IS_BACK   1
#define RENAMED_AGAIN  2

#define MAJORITY(nodes) (IN(0, nodes) + IN(1, nodes) + IN(2, nodes) >= 2)

mtype = { Change, Tell, Note, Stabilize, Lose, HearOld, HearNew, TakeBack, TakeLabels, Rename };

bit listed, lost;          /* the catalogue has the change; the directory has gone back */
byte version;              /* the catalogue's, for the new group */
byte shown;                /* the new group's own */
byte noted;                /* the old group's replicas that have the note */
bit stable;
byte heard_old;            /* from here on, what the new writer knows */
bit heard_new, knows_move;
byte heard_version;

#define AHEAD (heard_version > version)
#define HEARD_ALL (heard_new && (MAJORITY(heard_old) || BUG == ONE_REPLICA && heard_old != 0))

hidden byte class_is_whole;

inline apply() {
  if
  :: op == Change -> listed = 1; version++
  :: op == Tell -> shown = MAX(shown, version)
  :: op == Note -> noted = noted | BIT(who)
  :: op == Stabilize -> stable = 1
  :: op == Lose -> lost = 1; listed = 0; version = 0
  :: op == HearOld ->
     heard_old = heard_old | BIT(who);
     knows_move = knows_move || IN(who, noted) && (stable || BUG != ONLY_STABLE_MOVES)
  :: op == HearNew -> heard_new = 1; heard_version = shown
  :: op == TakeBack -> listed = 1
  :: op == TakeLabels -> version = heard_version
  :: op == Rename -> version++
  fi
}

#define STEPS(replica) \
  :: !lost && shown > 0 -> op = Note; who = replica \
  :: lost && !HEARD_ALL -> op = HearOld; who = replica

active proctype cluster() {
end:
  do
  :: atomic {
       if
       :: !lost && !listed -> op = Change
       :: op = Tell
       :: MAJORITY(noted) -> op = Stabilize
       :: !lost -> op = Lose
       :: lost -> op = HearNew
       :: HEARD_ALL && knows_move -> op = TakeBack
       :: HEARD_ALL && AHEAD && (listed || !knows_move) -> op = TakeLabels
       :: lost && version < 2 && !AHEAD && (heard_new || BUG == RAISE_UNHEARD) -> op = Rename
       STEPS(0) STEPS(1) STEPS(2)
       fi;
       d_step {
         begin_step(); apply();
         CHECK(class_is_whole, listed || !MAJORITY(noted) || shown > version);
         CHECK(goal_not_reached, !(GOAL == MOVE_IS_BACK && op == TakeBack && !stable ||
                                   GOAL == RENAMED_AGAIN && op == Rename && listed));
         end_step()
       }
     }
  od
}
