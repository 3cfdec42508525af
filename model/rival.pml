/* A key that a second slot logs (L5).
 *
 * A sensor's writer and a rival each reject one key, and the entry with the lower logging stamp
 * stands. The group is one history of terms, as side.pml shows it to be. Each gateway hears of a
 * term at any later time or never, and the writer may start at any time.
 */

#include "notation.pml"

#define TERMS 6

#define LOGS_UNMARKED      1
#define LOOKS_UP_TOO_SOON  2
#define IGNORES_LATER_ROWS 3
#define IGNORES_CLOSED     4
#define AWAITS_NO_REVISION 5

#define TELLS_AT_ONCE      1
#define TELLS_THE_RIVALS   2

/* An entry's progress. */
#define NONE      0
#define SENT      1
#define DELIVERED 2

byte term = 1;
byte opened_in, closed_in;   /* of the rival's side stream; 0 if it has not */
bit  sealed;                 /* the late frontier has passed the writer's entry */

byte rivals_entry;
bit  knows_stream, found_nothing;
bit  is_earlier;             /* its entry has the lower stamp */

byte writers_entry, delivered_in;
byte known, heard;           /* the terms of its latest config, 0 before it starts, and rows */
bit  had_a_rival, in_tails, acked, told_own;

hidden byte P4_one_verdict;

#define IS_OPEN (opened_in != 0 && closed_in == 0)
#define MARKED_IN(c) (BUG != LOGS_UNMARKED && opened_in != 0 && opened_in <= (c))
#define OPEN_IN(c) (closed_in == 0 || closed_in > (c))
#define RIVALS_STANDS (rivals_entry == DELIVERED && is_earlier)
#define IS_WARY (had_a_rival || (heard > known && BUG != IGNORES_LATER_ROWS))

mtype = { Term, Open, Close, Seal, Learn, LookUp, Log, Deliver, Config, Reject, Hold, Ack, Tell, Confirm };

inline apply() {
  if
  :: op == Term -> term++
  :: op == Open -> term++; opened_in = term
  :: op == Close -> term++; closed_in = term; rivals_entry = (arg -> DELIVERED : rivals_entry)
  :: op == Seal -> sealed = 1                                           /* L3 */
  :: op == Learn -> knows_stream = 1
  :: op == LookUp -> found_nothing = (writers_entry != DELIVERED)
  :: op == Log -> rivals_entry = SENT; is_earlier = arg
  :: op == Deliver -> rivals_entry = DELIVERED
  :: op == Config ->
     had_a_rival = had_a_rival || (MARKED_IN(which) &&
       (OPEN_IN(which) || (known != 0 && opened_in > known && BUG != IGNORES_CLOSED)));
     in_tails = (known == 0 -> rivals_entry == DELIVERED : in_tails);
     known = which
  :: op == Reject -> writers_entry = SENT
  :: op == Hold -> writers_entry = DELIVERED; delivered_in = term
  :: op == Ack -> acked = 1; heard = which
  :: op == Tell ->
     told_own = 1;
     CHECK(goal_not_reached, !(GOAL == TELLS_AT_ONCE && opened_in != 0))
  :: op == Confirm ->
     told_own = !RIVALS_STANDS;
     CHECK(goal_not_reached, !(GOAL == TELLS_THE_RIVALS && !told_own))
  fi
}

active proctype group() {
end:
  do
  :: atomic {
       if
       :: term < TERMS -> op = Term
       :: term < TERMS && opened_in == 0 -> op = Open
       :: term < TERMS && IS_OPEN -> op = Close; if :: skip :: rivals_entry == SENT -> arg = 1 fi
       :: !sealed && writers_entry == DELIVERED && !(IS_OPEN && rivals_entry == SENT) -> op = Seal

       :: opened_in != 0 && !knows_stream -> op = Learn
       :: rivals_entry == NONE && (knows_stream || BUG == LOOKS_UP_TOO_SOON) -> op = LookUp
       :: rivals_entry == NONE && knows_stream && found_nothing ->
          op = Log; if :: skip :: !sealed -> arg = 1 fi
       :: rivals_entry == SENT && IS_OPEN -> op = Deliver

       :: known < term -> op = Config; select(which : 1 .. term); which = MAX(which, known + 1)
       :: known != 0 && !in_tails && writers_entry == NONE -> op = Reject
       :: writers_entry == SENT -> op = Hold
       :: writers_entry == DELIVERED && !acked -> op = Ack; select(which : delivered_in .. term)
       :: acked && !told_own && !IS_WARY -> op = Tell
       :: acked && !told_own && IS_WARY && (sealed || BUG == AWAITS_NO_REVISION) -> op = Confirm
       fi;
       d_step {
         begin_step(); apply();
         CHECK(P4_one_verdict, !(told_own && RIVALS_STANDS));
         end_step()
       }
     }
  od
}
