/* One file's object in a tier, its listing and its receipt (O1, O2).
 *
 * Two replicas, each on its own host, have the file. Each step is one call to the store. Any write
 * may be garbled, the object may rot or vanish, and a replica may die between any two calls.
 */

#include "notation.pml"

#define WRITES 4

#define READS_BACK_ANY_WRITE  1
#define EVICTS_BY_ANY_RECEIPT 2

#define EVICTS_WHAT_WAS_MENDED 1

#define NONE 0

mtype = { Upload, Unvouch, Replace, List, SeeListing, ReadBack, Vouch, Strike, SeeReceipt, Evict,
          Die, Rot, Vanish };

byte writes, object, listed, receipt;   /* the last three each name a write */
bit  sound, lister;
byte seen_by;                           /* the hosts that have written or read this write */
mtype next[2];                          /* a replica's next call, if it is in the midst of a task */
byte known[2];                          /* and the write that it is about */

hidden byte O1_two_hosts_saw_it;

inline go_on(call, write) { next[who] = call; known[who] = write }
inline put() { writes++; object = writes; sound = arg; seen_by = BIT(who); go_on(List, object) }
inline get() { seen_by = seen_by | BIT(who) }

inline apply() {
  x = known[who];
  if :: op != Rot && op != Vanish -> go_on(0, NONE) :: else fi;
  if
  :: op == Upload && object == NONE -> put()
  :: op == Upload && object != NONE ->
     get(); if :: sound -> go_on(List, object) :: else -> go_on(Unvouch, NONE) fi
  :: op == Unvouch -> receipt = NONE; go_on(Replace, NONE)
  :: op == Replace -> put()
  :: op == List && listed == NONE -> listed = x; lister = who
  :: op == SeeListing -> go_on(ReadBack, listed)
  :: op == ReadBack && sound ->
     get();
     if
     :: object == x || BUG == READS_BACK_ANY_WRITE -> go_on(Vouch, object)
     :: else -> go_on(List, object)
     fi
  :: op == Vouch -> receipt = x
  :: op == Strike -> listed = NONE; lister = 0
  :: op == SeeReceipt -> go_on(Evict, receipt)
  :: op == Evict && sound && (object == x || BUG == EVICTS_BY_ANY_RECEIPT) ->
     get();
     CHECK(O1_two_hosts_saw_it, seen_by == 3);
     CHECK(goal_not_reached, !(GOAL == EVICTS_WHAT_WAS_MENDED && object == WRITES))
  :: op == Rot -> sound = 0
  :: op == Vanish -> sound = 0; object = NONE
  :: else
  fi
}

#define REPLICA_STEPS(p) \
  :: next[p] == 0 && (object != NONE || writes < WRITES) -> op = Upload; who = p; select(arg : 0 .. 1) \
  :: next[p] == 0 && listed != NONE && lister != p -> op = SeeListing; who = p \
  :: next[p] == 0 && listed != NONE -> op = Strike; who = p \
  :: next[p] == 0 && receipt != NONE -> op = SeeReceipt; who = p \
  :: next[p] == Replace && writes < WRITES -> op = Replace; who = p; select(arg : 0 .. 1) \
  :: next[p] != 0 && next[p] != Replace -> op = next[p]; who = p \
  :: next[p] != 0 -> op = Die; who = p

active proctype group() {
end:
  do
  :: atomic {
       if
       REPLICA_STEPS(0) REPLICA_STEPS(1)
       :: sound -> op = Rot
       :: object != NONE -> op = Vanish
       fi;
       d_step { begin_step(); apply(); end_step() }
     }
  od
}
