/* Replacing a replica (R1): the roster {0, 1, 2} becomes {0, 1, 3}, through a joint config.
 * Until the last step it may be cancelled.
 *
 * One stream with one batch, which any term may close. Once the new roster is committed,
 * replica 2 may be wiped, which is no fault, and it still answers as an empty replica would.
 */

#define REPLICAS 4
#include "notation.pml"

#ifndef BATCHES
#define BATCHES 1 /* with 0, only the succession of configs is checked */
#endif
#ifndef REPLACE
#define REPLACE 1 /* with 0, the roster stays as it is, which leaves room for more terms */
#endif
#ifndef JOINT_FIRST
#define JOINT_FIRST 0 /* with 1, term 1 commits the joint config before anything else happens */
#endif

#define NO_JOINT_CONFIG        1
#define LEAVE_BEFORE_COMMIT    2
#define LEAVE_BEFORE_STAYERS   3
#define JOINT_MEMBERS_OLD_ONLY 4
#define JOINT_REPORTS_OLD_ONLY 5
#define WIPE_WHILE_JOINT       6
#define PROPOSER_OUTSIDE_ROSTER 7

#define REPLACES_DEAD_REPLICA  1
#define NEWCOMER_SAVES         2

#include "terms.pml"

#define OLD_ROSTER 7
#define NEW_ROSTER 11
#define STAYERS    3
#define LEAVER     2

/* The rosters of a config, as a set. */
#define OLD   1
#define NEW   2
#define JOINT 3

byte rosters[NT];
byte ancestors[NT];    /* the terms that this config was built on, directly or not */
byte cut, closed;      /* sets of terms: whose cut takes in the batch; which close the stream */
byte holders;          /* replicas that hold the batch */
byte covering[NT];     /* replicas that have sent a row of this term that covers the batch */
bit  acked, replaced, wiped;

hidden byte configs_form_one_line, P2_on_a_majority, P2_not_cut_off;

#define EACH_ROSTER(kinds, test, a) \
  ((!((kinds) & OLD) || test(a, OLD_ROSTER)) && (!((kinds) & NEW) || test(a, NEW_ROSTER)))
#define MOST_OF(replicas, roster) TWO_OR_MORE((replicas) & (roster))
#define UNLESS(bug, kinds) (BUG == (bug) && (kinds) == JOINT -> OLD : (kinds))
#define MAJORITY(t, replicas) \
  EACH_ROSTER(UNLESS(JOINT_MEMBERS_OLD_ONLY, rosters[t]), MOST_OF, replicas)
#define QUORUM(t, kinds) \
  EACH_ROSTER(UNLESS(JOINT_REPORTS_OLD_ONLY, rosters[base[t]] | (kinds)), HEARD_FROM, t)

#define WITHIN(replicas, roster) (((replicas) & ~(roster)) == 0)
#define MAY_PROPOSE(t) \
  (EACH_ROSTER(rosters[base[t]], WITHIN, proposer[t]) || BUG == PROPOSER_OUTSIDE_ROSTER)

/* The newcomer follows the old roster's configs too, with no vote, while it catches up. */
#define IN_ROSTER(r, t) (r != LEAVER || (rosters[t] & OLD))
#define HOLDS_CUTS(r, t) (IN_ROSTER(r, t) && (IN(r, holders) || !IN(t, cut)))

/* R1. If a stayer knew only the old config, then it, the wiped leaver and one bad disk
 * would be all of the old roster, and could revive that config under T3. */
#define MAY_LEAVE(b) \
  (BUG == NO_JOINT_CONFIG || (rosters[b] == JOINT && (BUG == LEAVE_BEFORE_COMMIT \
   || (IN(b, committed) && (BUG == LEAVE_BEFORE_STAYERS || MOST_OF(acceptors[b], STAYERS))))))
#define MAY_FOLLOW(b, kinds) \
  ((kinds) == NEW -> rosters[b] == NEW || MAY_LEAVE(b) : rosters[b] != NEW)
#define MAY_WIPE \
  (replaced || (BUG == WIPE_WHILE_JOINT && IN(1, committed) && rosters[1] == JOINT))

/* `set` is the config's rosters, and `arg` says whether it closes the stream. */
inline build_config() {                                                 /* T4 */
  t = which; x = base[t];
  rosters[t] = set;
  ancestors[t] = ancestors[x] | BIT(x);
  cut = (IN(x, closed) -> cut & ~BIT(t) : cut) | (IN(x, cut) << t);
  closed = closed | ((IN(x, closed) | arg) << t);
  finish_build()
}

inline lose_batch() {
  holders = (arg != INTACT_DISK && !IN(accepted[who], cut) -> holders & ~BIT(who) : holders)
}

inline apply() {
  if
  :: op == Store -> holders = holders | BIT(who)
  :: op == Wedge -> wedge(); cut = cut | (IN(who, holders) << which)
  :: op == Build -> build_config()
  :: op == Accept -> accept(); acceptors[which] = acceptors[which] | BIT(who)
  :: op == Restart -> crash(); lose_batch()
  :: op == Wipe -> wiped = 1; restart(); lose_batch()
  fi
}

inline deliver() {                                                      /* D3 to D5, T6 */
  for (r : 0 .. 3) {
    t = accepted[r];
    covering[t] = covering[t] | (ACTIVE(r) && !IN(t, closed) -> holders & BIT(r) : 0)
  }
  for (t : 0 .. TERMS) {
    if
    :: IN(t, built) && MAJORITY(t, acceptors[t]) ->
       commit(t);
       acked = acked || IN(t, cut) || MAJORITY(t, covering[t]);
       replaced = replaced || rosters[t] == NEW
    :: else
    fi
  }
  /* The leaver's disk no longer counts as the group's one fault. */
  lost = (replaced -> lost & ~BIT(LEAVER) : lost)
}

/* Clears what can no longer affect any step or check, so that like states merge. */
inline forget() {
  for (t : 0 .. TERMS) {
    covering[t] = (acked || IN(t, cut) -> 0 : covering[t]);
    acceptors[t] = (IN(t, committed) && rosters[t] != JOINT -> ALL : acceptors[t])
  }
  cut = cut & ~given_up
}

inline check_promises() {
  for (t : 0 .. TERMS) {
    if
    :: IN(t, committed) ->
       CHECK(configs_form_one_line, (committed & (BIT(t) - 1) & ~ancestors[t]) == 0);
       CHECK(P2_not_cut_off, !acked || !IN(t, closed) || IN(t, cut));
       f = t
    :: else
    fi
  }
  CHECK(P2_on_a_majority, !acked || EACH_ROSTER(rosters[f], MOST_OF, holders | lost));
  CHECK(goal_not_reached,
    !(GOAL == REPLACES_DEAD_REPLICA && replaced && promised[LEAVER] == 0 && !wiped && verified == ALL) &&
    !(GOAL == NEWCOMER_SAVES && wiped && acked && holders == BIT(0) + BIT(3)))
}

/* A short cut to the later steps of a replacement: `set` has committed the joint config. */
inline start_joint() {
  rosters[1] = JOINT; ancestors[1] = 1; acceptors[1] = set; built = 3; committed = 3;
  joined = joined | set; verified = verified | set;
  for (r : 0 .. 3) { accepted[r] = IN(r, set); promised[r] = IN(r, set) }
  set = 0
}

#define BUILD(t, kinds) \
  :: !IN(t, built) && MAY_PROPOSE(t) && MAY_FOLLOW(base[t], kinds) && QUORUM(t, kinds) -> \
     op = Build; which = t; set = kinds; \
     if :: arg = 0 :: BATCHES > 0 && !IN(base[t], closed) -> arg = 1 fi
#if REPLACE
#define REPLACEMENT_STEPS(t) TERM_STEPS(3, t) BUILD(t, JOINT) BUILD(t, NEW)
#else
#define REPLACEMENT_STEPS(t)
#endif
#define TERM(t) TERM_STEPS(0, t) TERM_STEPS(1, t) TERM_STEPS(2, t) BUILD(t, OLD) REPLACEMENT_STEPS(t)
#define REPLICA_STEPS(r) \
  CRASH_STEPS(r) \
  :: BATCHES > 0 && !IN(r, holders) -> op = Store; who = r

active proctype group() {
  d_step { rosters[0] = OLD; acceptors[0] = FOUNDERS }
#if JOINT_FIRST
  /* The least majorities of both rosters, but for the mirror image {1, 2, 3}. */
  atomic { if :: set = 3 :: set = 13 fi; d_step { start_joint(); skip } }
#endif
end:
  do
  :: atomic {
       if
       TERM(1)
#if TERMS >= 2
       TERM(2)
#endif
#if TERMS >= 3
       TERM(3)
#endif
       REPLICA_STEPS(0) REPLICA_STEPS(1) REPLICA_STEPS(2)
#if REPLACE
       REPLICA_STEPS(3)
#endif
       :: MAY_WIPE && !wiped -> op = Wipe; who = LEAVER; set = BIT(LEAVER); arg = OLDEST_DISK
       fi;
       d_step { begin_step(); apply(); deliver(); verify(); check_promises(); forget(); end_step() }
     }
  od
}
