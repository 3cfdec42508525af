/* The clock stream, which keeps an idle group's frontier moving.
 *
 * Three replicas and one gateway slot. T4 keeps a clock stream open exactly when no gateway
 * stream is, so each config has one open stream. Each opening is a new stream, named here by
 * the term that opened it, with floor = bound. Batch n has seal floor + n. A gateway stream has
 * one batch, with one record at that seal. A clock stream has no writer: each replica raises its
 * own counter, at any time after accepting the config, even if that never commits.
 *
 * True time stops at NOW. Replica 2's clock is wild, so only max_skew holds it back.
 */

#define REPLICAS 3
#include "notation.pml"

#ifndef NOW
#define NOW 1
#endif
#ifndef GATEWAY_FIRST
#define GATEWAY_FIRST 0   /* with 1, the founding stream is a gateway's */
#endif

#define SERVE_BY_OWN_COUNTER  1
#define COUNTER_NOT_SYNCED    2
#define BOUND_IGNORES_CLOCK   3
#define REOPEN_KEEPS_COUNTER  4
#define REOPEN_KEEPS_FLOOR    5
#define WILD_CLOCK_UNCHECKED  6
#define CLOCK_ROWS_AFTER_WEDGE 7

#define IDLE_GROUP_MOVES_ON   1
#define RECORD_AFTER_IDLING   2

#include "terms.pml"

#define MAX_SKEW 1
#define WILD 2
#define LAST_T (NOW + MAX_SKEW)

/* What a term does to the open stream of its base. */
#define KEEP         0
#define OPEN_GATEWAY 1   /* a first Open, or a takeover */
#define OPEN_CLOCK   2   /* the gateway finished or fell silent */

byte held[3 * NT];
#define HELD(r, s) held[NT * (r) + (s)]

/* Streams. */
byte floor_of[NT];
byte gateways = GATEWAY_FIRST;   /* the set of streams that are not clock streams */
#define IS_CLOCK(s) (!IN(s, gateways))

/* Configs. Until a term is built, its cuts gather the reports. */
byte open_in[NT], bound[NT], cut[NT * NT];
#define CUT(t, s) cut[NT * (t) + (s)]
byte row[3 * NT];                /* of the open stream */
#define ROW(t, r) row[3 * (t) + (r)]

/* What the outside world has seen. A record goes by the name of its stream. */
byte opened = 1, acked;
byte answer[LAST_T + 1];         /* 0, or 128 + the set of records served at that instant */

hidden byte delivered[NT];
hidden byte P2_not_cut_off, P3_same_answer, P3_frontier_never_retreats, P7_not_beneath_an_answer,
            future_not_sealed;

#define QUORUM(t) HEARD_FROM(t, ALL)

/* To fetch a counter is to copy a number, so accept_config does it within its step. */
#define HOLDS_CUTS(r, t) true

#define CLOCK_LIMIT(r) (r != WILD -> NOW : LAST_T + (BUG == WILD_CLOCK_UNCHECKED))
#define MAY_STORE(r, s) \
  (IS_CLOCK(s) -> open_in[accepted[r]] == s && floor_of[s] + HELD(r, s) < CLOCK_LIMIT(r) \
                : IN(s, opened) && HELD(r, s) == 0 && floor_of[s] < LAST_T)

inline build_config() {                                                 /* T4 */
  t = which; x = base[t]; e = open_in[x];
  for (s : 0 .. TERMS) { CUT(t, s) = (s == e -> MAX(CUT(t, s), CUT(x, s)) : CUT(x, s)) }
  f = (BUG == BOUND_IGNORES_CLOCK && IS_CLOCK(e) -> 0 : floor_of[e] + CUT(t, e));
  bound[t] = MAX(bound[x], f);
  open_in[t] = (arg == KEEP -> e : t);
  floor_of[t] = (arg == KEEP || (BUG == REOPEN_KEEPS_FLOOR && arg == OPEN_CLOCK) -> 0 : bound[t]);
  gateways = gateways | (arg == OPEN_GATEWAY -> BIT(t) : 0);
  finish_build()
}

inline accept_config() {                                                /* T5 */
  for (s : 0 .. TERMS) { HELD(who, s) = MAX(HELD(who, s), CUT(which, s)) }
  if
  :: BUG == REOPEN_KEEPS_COUNTER && IS_CLOCK(0) && IS_CLOCK(open_in[which]) ->
     HELD(who, open_in[which]) = HELD(who, 0)
  :: else
  fi;
  accept();
  acceptors[which] = acceptors[which] | BIT(who)
}

inline lose_batches() {
  for (r : 0 .. 2) {
    for (s : 0 .. TERMS) {
      ok = (r == who && arg != INTACT_DISK) || (BUG == COUNTER_NOT_SYNCED && IN(r, set) && IS_CLOCK(s));
      HELD(r, s) = (ok -> MIN(HELD(r, s), CUT(accepted[r], s)) : HELD(r, s))
    }
  }
}

inline apply() {
  if
  :: op == Store -> HELD(who, which)++                                  /* D1 */
  :: op == Wedge ->
     wedge();
     for (s : 0 .. TERMS) { CUT(which, s) = MAX(CUT(which, s), HELD(who, s)) }
  :: op == Build -> build_config()
  :: op == Accept -> accept_config()
  :: op == Restart -> crash(); lose_batches()
  fi
}

inline deliver() {                                                      /* D3 to D5, T6 */
  for (r : 0 .. 2) {
    t = accepted[r];
    ok = ACTIVE(r) || (BUG == CLOCK_ROWS_AFTER_WEDGE && IS_CLOCK(open_in[t]));
    ROW(t, r) = (ok -> HELD(r, open_in[t]) : ROW(t, r))
  }
  for (t : 0 .. TERMS) {
    if
    :: TWO_OR_MORE(acceptors[t]) ->
       commit(t); acceptors[t] = ALL;
       opened = opened | BIT(open_in[t]);
       /* The middle one of three rows is what a majority holds. */
       x = MIN(ROW(t, 0), ROW(t, 1)); n = MAX(ROW(t, 0), ROW(t, 1)); n = MIN(n, ROW(t, 2));
       delivered[t] = MAX(x, n);
       for (s : 0 .. TERMS) {
         ok = CUT(t, s) > 0 || (s == open_in[t] && delivered[t] > 0);
         acked = acked | (ok -> gateways & BIT(s) : 0)
       }
    :: else
    fi
  }
}

/* Reads at every instant that a replica holding all of config t could serve. */
inline serve_reads() {                                                  /* D6, D7 */
  e = open_in[t]; n = delivered[t];
  n = (BUG == SERVE_BY_OWN_COUNTER && IS_CLOCK(e) -> MAX(n, HELD(0, e)) : n);
  CHECK(P3_frontier_never_retreats, floor_of[e] + n >= f);
  f = floor_of[e] + n;
  CHECK(future_not_sealed, f <= LAST_T);
  for (at : 1 .. f) {
    x = 128;
    for (s : 0 .. TERMS) {
      ok = (s == e -> n > 0 : CUT(t, s) > 0) && floor_of[s] < at;
      x = x | (ok -> gateways & BIT(s) : 0)
    }
    CHECK(P3_same_answer, answer[at] == 0 || answer[at] == x);
    answer[at] = x
  }
}

inline check_promises() {
  for (s : 0 .. TERMS) {
    for (at : 1 .. LAST_T) {
      CHECK(P7_not_beneath_an_answer,
            !IN(s, acked) || answer[at] == 0 || floor_of[s] >= at || IN(s, answer[at]))
    }
    for (t : s .. TERMS) {
      CHECK(P2_not_cut_off, !IN(s, acked) || !IN(t, committed) || open_in[t] == s || CUT(t, s) > 0)
    }
  }
  CHECK(goal_not_reached,
    !(GOAL == IDLE_GROUP_MOVES_ON && gateways == 1 && answer[2] == 128 + BIT(0)) &&
    !(GOAL == RECORD_AFTER_IDLING && answer[1] == 128 && answer[2] > 128))
}

#define TERM(t) \
  TERM_STEPS(0, t) TERM_STEPS(1, t) TERM_STEPS(2, t) STORES(t) \
  :: !IN(t, built) && QUORUM(t) -> op = Build; which = t; \
     if :: arg = KEEP :: arg = OPEN_GATEWAY :: !IS_CLOCK(open_in[base[t]]) -> arg = OPEN_CLOCK fi
#define STORE(r, s) :: MAY_STORE(r, s) -> op = Store; who = r; which = s
#define STORES(s) STORE(0, s) STORE(1, s) STORE(2, s)

active proctype group() {
  acceptors[0] = ALL;
end:
  do
  :: atomic {
       if
       STORES(0) TERM(1)
#if TERMS >= 2
       TERM(2)
#endif
#if TERMS >= 3
       TERM(3)
#endif
       CRASH_STEPS(0) CRASH_STEPS(1) CRASH_STEPS(2)
       fi;
       d_step {
         begin_step(); apply(); deliver(); verify();
         f = 0;
         for (t : 0 .. TERMS) { if :: IN(t, committed) -> serve_reads() :: else fi }
         check_promises(); end_step()
       }
     }
  od
}
