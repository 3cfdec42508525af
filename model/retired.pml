/* What those who left a roster remember (R2), after two replacements that R1 allows.
 *
 * Terms 0 to 4 have committed: {0, 1, 2}, a joint config, {0, 1, 3}, a joint config, {0, 3, 4}.
 * Each replica starts in any state that those leave it in. One that left may have heard of it and
 * wiped itself, or not. Then a disk may go back to any backup, and term 5 is proposed.
 */

#define REPLICAS 5
#include "notation.pml"

#define LAST 4      /* the last term of the replacements */
#define TERMS (LAST + 1)

#define LEAVER_FORGETS        1
#define ONE_VERIFIED_SUFFICES 2   /* to pass over what a leaver remembers */

#define RECOVERS_FROM_A_BACKUP 1

#include "terms.pml"

#define FIRST  7
#define SECOND 11
#define THIRD  25

byte roster[NT], next_roster[NT];  /* the same, unless the config is joint */
byte descendants = BIT(LAST);      /* the terms built on the last one, and itself */
byte retired_in[REPLICAS];
byte most_retired_in[NT];          /* among a term's reporters */
bit  had_backup;

hidden byte configs_form_one_line;

#define HOLDS_CUTS(r, t) IN(r, roster[t] | next_roster[t])
#define MAJORITY(t, replicas) \
  (TWO_OR_MORE((replicas) & roster[t]) && TWO_OR_MORE((replicas) & next_roster[t]))

#define SUPERSEDED(t) \
  (BUG != LEAVER_FORGETS && most_retired_in[t] > base[t] \
   && (BUG == ONE_VERIFIED_SUFFICES -> verified_reporters[t] == 0 \
                                     : !MAJORITY(base[t], verified_reporters[t])))
#define MAY_BUILD(t) \
  (!IN(t, built) && (proposer[t] & roster[base[t]] & next_roster[base[t]]) != 0 \
   && HEARD_FROM(t, roster[base[t]]) && HEARD_FROM(t, next_roster[base[t]]) && !SUPERSEDED(t))

inline apply() {
  if
  :: op == Wedge ->
     wedge(); most_retired_in[which] = MAX(most_retired_in[which], retired_in[who])
  :: op == Build ->
     x = base[which];
     roster[which] = roster[x]; next_roster[which] = next_roster[x];
     descendants = descendants | (IN(x, descendants) << which);
     most_retired_in[which] = 0; finish_build()
  :: op == Accept -> accept(); acceptors[which] = acceptors[which] | BIT(who)
  :: op == Restart ->
     accepted[who] = (arg == STALE_DISK -> which : accepted[who]);
     retired_in[who] = (arg == INTACT_DISK -> retired_in[who] : 0);
     had_backup = (GOAL != 0 && (had_backup || (who == 0 && arg != INTACT_DISK)));
     crash()
  fi
}

inline check_promises() {
  for (t : LAST + 1 .. TERMS) {
    if
    :: IN(t, built) && MAJORITY(t, acceptors[t]) ->
       commit(t);
       CHECK(configs_form_one_line, IN(t, descendants))
    :: else
    fi
  }
  CHECK(goal_not_reached, !(GOAL == RECOVERS_FROM_A_BACKUP && had_backup && IN(0, verified)))
}

inline start_at(r, term) {
  accepted[r] = term; promised[r] = term; joined = joined | BIT(r); verified = verified | BIT(r)
}

/* A backup has any config that its replica could have accepted before. */
#define BACKUP(r, term) \
  :: crashes < CRASHES && (lost & ~BIT(r)) == 0 && term < accepted[r] && HOLDS_CUTS(r, term) -> \
     op = Restart; who = r; which = term; arg = STALE_DISK; if :: set = BIT(r) :: set = ALL fi
#define REPLICA_STEPS(r) \
  :: crashes < CRASHES -> op = Restart; who = r; \
     if :: set = BIT(r) :: set = ALL fi; \
     if :: arg = INTACT_DISK :: (lost & ~BIT(r)) == 0 -> arg = OLDEST_DISK fi \
  BACKUP(r, 1) BACKUP(r, 2) BACKUP(r, 3)
#define TERM(t) \
  TERM_STEPS(0, t) TERM_STEPS(1, t) TERM_STEPS(2, t) TERM_STEPS(3, t) TERM_STEPS(4, t) \
  :: MAY_BUILD(t) -> op = Build; which = t

active proctype group() {
  atomic {
    roster[0] = FIRST;  next_roster[0] = FIRST;
    roster[1] = FIRST;  next_roster[1] = SECOND;
    roster[2] = SECOND; next_roster[2] = SECOND;
    roster[3] = SECOND; next_roster[3] = THIRD;
    roster[4] = THIRD;  next_roster[4] = THIRD;
    built = 31; committed = 31; joined = 0; verified = 0;
    if :: start_at(2, 0) :: start_at(2, 1) :: retired_in[2] = 2 fi;
    if :: start_at(1, 2) :: start_at(1, 3) :: retired_in[1] = 4 fi;
    start_at(0, 4); start_at(3, 4); start_at(4, 4);
    /* All three accepted the joint config, and a majority the last. */
    if :: skip :: start_at(0, 3) :: start_at(3, 3) :: start_at(4, 3) fi;
    /* Nothing that an earlier term sent names anyone now. */
    unnamed[1] = ALL; unnamed[2] = ALL; unnamed[3] = ALL; unnamed[4] = ALL
  }
end:
  do
  :: atomic {
       if
       TERM(5)
       REPLICA_STEPS(0) REPLICA_STEPS(1) REPLICA_STEPS(2) REPLICA_STEPS(3) REPLICA_STEPS(4)
       fi;
       d_step { begin_step(); apply(); check_promises(); verify(); end_step() }
     }
  od
}
