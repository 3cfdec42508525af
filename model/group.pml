/* One replica group: data, views, terms and restarts. docs/protocol.md defines the rule labels.
 *
 * Three replicas. Stream 0 is open from the start; stream 1 may be opened by a term.
 * Batch n of a stream has seal floor + n, and one record with that stamp.
 *
 * The network is not a queue. A message, once sent, may be acted on at any later
 * time or never, which covers delay, loss, repetition, reordering and paused nodes.
 * Rows are sent, and all possible reads are made, after every step: knowing less can
 * only produce fewer acks and fewer answers. No proposer is modelled, so terms may
 * start in any order and run side by side. From three terms on, safety rests on the
 * proposer's own promise, which terms.pml adds.
 *
 * Batches are acked in two ways: by a replica that has its peers' rows, and by the
 * gateway from the rows that replicas send to it.
 */

#include "notation.pml"

#ifndef TERMS
#define TERMS 2   /* terms after the founding term 0; at most 2 */
#endif
#if TERMS > 2
#error "for three terms, use roster.pml with REPLACE=0"
#endif
#ifndef VIEWS
#define VIEWS 1   /* views after a view 0, over all terms; at most 2 */
#endif
#ifndef CRASHES
#define CRASHES 1 /* each is one restart, or a power loss of all three */
#endif
#ifndef N0
#define N0 1      /* batches in stream 0; at most 2 */
#endif
#ifndef N1
#define N1 1      /* batches in stream 1; at most 2. With 0 it is never opened */
#endif

#ifndef ANY_TWO
#define ANY_TWO 0 /* with 1, the dataset has `frontier = majority` (D8) */
#endif

#ifndef TRUSTS
#define TRUSTS 0  /* with 1, no disk is put back from a copy, and an intact one counts (S6) */
#endif

#ifndef CAUSES
#define CAUSES 0  /* with 1, every batch has a cause, whose effect waits in another group (K2) */
#endif

#ifndef PROXIES
#define PROXIES 0 /* with 1, two askers want the replicas' proxies, and name views by them (V7) */
#endif

#define FLOOR_FROM_FRONTIERS 1
#define REUSE_STREAM         2
#define TRUST_DISK           3
#define CATCH_UP_FROM_PEER   4
#define USE_ON_ACCEPT        5
#define RECUT_CLOSED         6
#define LEARNER_NEED_NOT_HOLD 7
#define IDLE_LOCAL_CLOCK     8
#define ROWS_AFTER_WEDGE     9
#define NO_MARKS             10
#define ACCEPT_WITHOUT_FETCH 11
#define NO_PROMISE_RECHECK   12
#define NO_NAMES             13
#define MEMBER_NOT_REPORTER  14
#define MIX_TERMS            15
#define RESTARTED_NEVER_VOTE 16   /* costs only progress: it puts a goal out of reach */
#define GATEWAY_ACKS_UNCOMMITTED 17
#define GATEWAY_MIXES_EPOCHS 18
#define ANY_TWO_MIXES_TERMS  19
#define EFFECT_ON_ONE_REPORT 20
#define EFFECT_MIXES_TERMS   21
#define PROXY_GIVEN_TWICE    22
#define PROXY_WITHOUT_MARKS  23
#define AN_OLD_DISK_AFTER_ALL 30
#define EMPTY_DISK_IS_TRUSTED 31

#define SERVES_AFTER_POWER_AND_DISK_LOSS 1
#define COMMITS_AFTER_POWER_LOSS         2
#define SERVES_PAST_FROZEN_REPLICA       3
#define GATEWAY_ACKS_FIRST               4   /* before any replica could */
#define EFFECT_GOES_BEFORE_THE_ACK       5
#define PROXY_DELIVERS_FIRST             6

#define NT (TERMS + 1)
#define NE (NT + VIEWS)      /* epoch t < NT is view 0 of term t; the rest are later views */
#define LAST_T (N0 + N1 + 1)
#define ALL 7
#define MAJORITY(set) ((set) == 3 || (set) >= 5)

#define ABSENT 0
#define OPEN   1
#define CLOSED 2

/* Replicas. */
byte promised[3], accepted[3], epoch[3];
byte held[6];
#define HELD(r, s) held[2 * (r) + (s)]
byte verified = ALL;
byte blank;            /* with TRUSTS: has been emptied, and has accepted no config since */
byte joined = ALL;     /* accepted its config in this incarnation */
byte lost;             /* lost disk state and is not verified again yet; one at most */
byte crashes;
bit  had_power_loss, had_disk_loss;   /* set only when a GOAL needs them */

/* Terms. Until a term is built, these gather its reports. */
byte named[NT];        /* replicas whose present incarnation the term names */
byte reporters[NT], verified_reporters[NT], base[NT], bound[NT], floor1[NT];
byte cut[2 * NT], status[2 * NT];
#define CUT(t, s) cut[2 * (t) + (s)]
#define STATUS(t, s) status[2 * (t) + (s)]
#define FLOOR(t, s) ((s) == 0 -> 0 : floor1[t])
byte built = 1, committed = 1;        /* sets of terms */

/* Epochs, with the latest row that each member has sent in each. */
byte members[NE], term_of[NE], sent_row[NE];
byte row[6 * NE], mark[2 * NE];
#define ROW(e, r, s) row[6 * (e) + 2 * (r) + (s)]
#define MARK(e, s) mark[2 * (e) + (s)]

#if ANY_TWO || CAUSES
byte shown[6 * NT];    /* the most that each replica, member or learner, has shown in each term */
#define SHOWN(t, r, s) shown[6 * (t) + 2 * (r) + (s)]
#endif

#if PROXIES
byte pair[2 * NE];     /* for each epoch and asker, the two whose proxies it has used */
byte own_mark[6 * NE];
#define OWN_MARK(e, r, s) own_mark[6 * (e) + 2 * (r) + (s)]
hidden byte pair_in_force[2 * NE], pair_covered[4 * NE];
#define PAIR_COVERED(p, s) pair_covered[2 * (p) + (s)]
#endif

/* Gateways. */
bit  opened1;
byte told_floor1;
byte takeover_at = 255;  /* REUSE_STREAM: a standby writes stream 0 after this batch */
byte from_standby[3];    /* REUSE_STREAM: which of a replica's batches are the standby's */

/* What the outside world has seen. */
byte acked[2];
byte released[2];        /* the effects of so many batches have been saved elsewhere */
byte answer[LAST_T + 1]; /* 0, or 128 + the set of records served at that instant */

mtype = { Store, Wedge, Build, Accept, NewView, Adopt, Restart, CatchUp, Name };

/* Worked out afresh after each step. */
hidden byte in_force[NE], covered[2 * NE], delivered[2 * NT], gateway_acks[2 * NE];

#define HOLDS_CUTS(r, t) (HELD(r, 0) >= CUT(t, 0) && HELD(r, 1) >= CUT(t, 1))
#define NAMED(r, t) (IN(r, named[t]) || BUG == NO_NAMES)
#define ACTIVE(r) (IN(r, joined) && (promised[r] == accepted[r] || BUG == ROWS_AFTER_WEDGE))
#define EARLIER(a, b) (term_of[a] < term_of[b] || (term_of[a] == term_of[b] && (a) < (b)))

hidden byte P1_later_members_hold_it, P2_on_a_majority, P2_not_cut_off, P3_same_answer,
            P4_only_delivered, P7_not_beneath_an_answer, ends_and_floors_final, P5_cause_survives;

/* A sender that knows its term to be committed counts a closed stream only up to its end (T7). */
inline send_rows() {                                                    /* D3 */
  for (r : 0 .. 2) {
    e = epoch[r];
    if
    :: ACTIVE(r) && IN(r, members[e]) ->
       sent_row[e] = sent_row[e] | BIT(r);
       for (s : 0 .. 1) {
         t = term_of[e];
         ok = (STATUS(t, s) == OPEN || (BUG == GATEWAY_ACKS_UNCOMMITTED && !IN(t, committed)));
         ROW(e, r, s) = (ok -> HELD(r, s) : CUT(t, s))
       }
    :: else
    fi
  }
}

inline deliver() {                                                      /* D4, D5, T6 */
  for (i : 0 .. 2 * NT - 1) { delivered[i] = 0 }
  for (e : 0 .. NE - 1) {
    ok = (members[e] != 0 && sent_row[e] == members[e]);
    for (s : 0 .. 1) {
      x = 9;
      for (r : 0 .. 2) { x = (IN(r, members[e]) -> MIN(x, ROW(e, r, s)) : x) }
      covered[2 * e + s] = x;
      ok = (ok && x >= MARK(e, s))
    }
    in_force[e] = ok;
    t = term_of[e];
    if
    :: ok ->
       committed = committed | BIT(t);
       for (s : 0 .. 1) {
         x = (STATUS(t, s) == OPEN -> MAX(covered[2 * e + s], CUT(t, s)) : CUT(t, s));
         delivered[2 * t + s] = MAX(delivered[2 * t + s], x);
         acked[s] = MAX(acked[s], x)
       }
    :: else
    fi
  }
}

#if ANY_TWO || CAUSES
inline show_what_is_held() {
  for (s : 0 .. 1) {
    for (r : 0 .. 2) {
      t = accepted[r];
      SHOWN(t, r, s) = (ACTIVE(r) && STATUS(t, s) == OPEN -> HELD(r, s) : SHOWN(t, r, s))
    }
  }
}
#else
#define show_what_is_held() skip
#endif

#if CAUSES
/* The effect's gateway goes by two replicas' reports, and waits for no ack. */
inline release_effects() {                                              /* K2 */
  for (s : 0 .. 1) {
    for (t : 0 .. TERMS) {
      for (r : 0 .. 2) {
        for (i : 0 .. TERMS) {
          ok = (IN(t, committed) && (i == t || BUG == EFFECT_MIXES_TERMS));
          x = (BUG == EFFECT_ON_ONE_REPORT -> 9 : SHOWN(i, (r + 1) % 3, s));
          released[s] = (ok -> MAX(released[s], MIN(SHOWN(t, r, s), x)) : released[s])
        }
      }
    }
    for (t : 0 .. TERMS) {
      CHECK(P5_cause_survives,
            !IN(t, committed) || STATUS(t, s) != CLOSED || CUT(t, s) >= released[s])
    }
  }
}
#else
#define release_effects() skip
#endif

#if ANY_TWO
/* What this delivers counts as acked, so it is held to P2 as well. */
inline deliver_by_any_two() {                                           /* D8 */
  for (s : 0 .. 1) {
    for (t : 0 .. TERMS) {
      for (r : 0 .. 2) {
        for (i : 0 .. TERMS) {
          ok = (IN(t, committed) && (i == t || BUG == ANY_TWO_MIXES_TERMS));
          x = (ok -> MIN(SHOWN(t, r, s), SHOWN(i, (r + 1) % 3, s)) : 0);
          delivered[2 * t + s] = MAX(delivered[2 * t + s], x);
          acked[s] = MAX(acked[s], x)
        }
      }
    }
  }
}
#else
#define deliver_by_any_two() skip
#endif

#if PROXIES
/* A view by proxy comes straight after its epoch, and has that epoch's rows. Like any view, its
 * members must hold what earlier ones delivered, and later ones' members what it delivers. Two
 * of one epoch have no order, so each must hold what the other delivers. */
inline deliver_by_proxy() {                                             /* V7 */
  for (i : 0 .. 2 * NE - 1) {
    e = i / 2;
    ok = (pair[i] != 0);
    for (s : 0 .. 1) {
      x = 9; n = 0;
      for (r : 0 .. 2) {
        x = (IN(r, pair[i]) -> MIN(x, ROW(e, r, s)) : x);
        n = (IN(r, pair[i]) -> MAX(n, OWN_MARK(e, r, s)) : n)
      }
      PAIR_COVERED(i, s) = x;
      ok = (ok && (x >= n || BUG == PROXY_WITHOUT_MARKS))
    }
    pair_in_force[i] = ok
  }
  for (i : 0 .. 2 * NE - 1) {
    e = i / 2; t = term_of[e];
    for (s : 0 .. 1) {
      if
      :: pair_in_force[i] ->
         x = PAIR_COVERED(i, s);
         CHECK(goal_not_reached, !(GOAL == PROXY_DELIVERS_FIRST && x > acked[s]));
         delivered[2 * t + s] = MAX(delivered[2 * t + s], x);
         acked[s] = MAX(acked[s], x);
         for (j : 0 .. NE - 1) {
           CHECK(P1_later_members_hold_it,
                 !in_force[j] || (EARLIER(e, j) -> x <= covered[2 * j + s] : covered[2 * j + s] <= x))
         }
         for (j : 0 .. 2 * NE - 1) {
           CHECK(P1_later_members_hold_it,
                 !pair_in_force[j] || EARLIER(j / 2, e) || x <= PAIR_COVERED(j, s))
         }
      :: else
      fi
    }
  }
}
#else
#define deliver_by_proxy() skip
#endif

/* The highest count of stream s that the gateway takes from replica r for epoch e. */
inline row_at_gateway() {
  n = ROW(e, r, s);
#if BUG == GATEWAY_MIXES_EPOCHS
  for (i : 0 .. NE - 1) { n = MAX(n, ROW(i, r, s)) }
#endif
}

/* The gateway needs no replica to have heard from its peers. It is given the weakest form of
 * D4, the marks of its own stream alone, so that any stricter gateway is covered too. */
inline ack_at_gateway() {                                               /* D4, D5 */
  for (e : 0 .. NE - 1) {
    t = term_of[e];
    for (s : 0 .. 1) {
      x = 9;
      for (r : 0 .. 2) {
        row_at_gateway();
        x = (IN(r, members[e]) -> MIN(x, n) : x)
      }
      ok = (members[e] != 0 && sent_row[e] == members[e] && x >= MARK(e, s)
            && (IN(t, committed) || BUG == GATEWAY_ACKS_UNCOMMITTED));
      gateway_acks[2 * e + s] = (ok -> x : 0);
      CHECK(goal_not_reached, !(GOAL == GATEWAY_ACKS_FIRST && ok && x > acked[s]));
      acked[s] = MAX(acked[s], gateway_acks[2 * e + s])
    }
  }
}

inline act_on_commits() {                                               /* T7 */
  for (r : 0 .. 2) {
    if
    :: IN(r, joined) && IN(accepted[r], committed) ->
       verified = verified | BIT(r); lost = lost & ~BIT(r)
    :: else
    fi
  }
  for (t : 1 .. TERMS) {
    if
    :: IN(t, committed) && STATUS(t, 1) != ABSENT && !opened1 ->
       opened1 = 1; told_floor1 = floor1[t]
    :: else
    fi;
    if
    :: BUG == REUSE_STREAM && IN(t, committed) && takeover_at == 255 -> takeover_at = CUT(t, 0)
    :: else
    fi
  }
}

/* Replica r reads at every instant that config t lets it serve. */
inline serve_reads() {                                                  /* D6, D7 */
  f = 99;
  for (s : 0 .. 1) {
    x = (BUG == MIX_TERMS -> acked[s] : MAX(delivered[2 * t + s], CUT(t, s)));
    x = (BUG == LEARNER_NEED_NOT_HOLD -> x : MIN(x, HELD(r, s)));
    f = (STATUS(t, s) == OPEN -> MIN(f, FLOOR(t, s) + x) : f)
  }
  f = (f == 99 -> bound[t] + (BUG == IDLE_LOCAL_CLOCK) : f);
  for (at : 1 .. f) {
    x = 128;
    for (s : 0 .. 1) {
      for (n : 1 .. HELD(r, s)) {
        if
        :: (STATUS(t, s) == OPEN || n <= CUT(t, s)) && FLOOR(t, s) + n <= at ->
           CHECK(P4_only_delivered, n <= acked[s] || BUG == USE_ON_ACCEPT);
           x = x | BIT(2 * s + n - 1);
           x = x | (s == 0 && IN(n, from_standby[r]) -> BIT(3 + n) : 0)
        :: else
        fi
      }
    }
    CHECK(P3_same_answer, answer[at] == 0 || answer[at] == x);
    answer[at] = x
  }
}

inline check_promises() {
  for (s : 0 .. 1) {
    x = lost;
    for (r : 0 .. 2) { x = x | (HELD(r, s) >= acked[s] -> BIT(r) : 0) }
    CHECK(P2_on_a_majority, MAJORITY(x));
    for (t : 0 .. TERMS) {
      CHECK(P2_not_cut_off, !IN(t, committed) || STATUS(t, s) != CLOSED || CUT(t, s) >= acked[s]);
      CHECK(ends_and_floors_final,
            !IN(t, committed) || STATUS(t, 1) == ABSENT || floor1[t] == told_floor1)
    }
    for (at : 1 .. LAST_T) {
      for (n : 1 .. acked[s]) {
        CHECK(P7_not_beneath_an_answer,
              answer[at] == 0 || s * told_floor1 + n > at || IN(2 * s + n - 1, answer[at]))
      }
    }
    for (i : 0 .. NE - 1) {
      for (j : 0 .. NE - 1) {
        CHECK(P1_later_members_hold_it,
              !in_force[j] || !EARLIER(i, j)
              || (gateway_acks[2 * i + s] <= covered[2 * j + s]
                  && (!in_force[i] || covered[2 * i + s] <= covered[2 * j + s])))
      }
    }
  }
}

inline check_goal() {
  CHECK(goal_not_reached,
    !(GOAL == SERVES_AFTER_POWER_AND_DISK_LOSS && had_power_loss && had_disk_loss
      && verified == ALL && opened1 && IN(2, answer[told_floor1 + 1])) &&
    !(GOAL == EFFECT_GOES_BEFORE_THE_ACK && released[0] > acked[0]) &&
    !(GOAL == COMMITS_AFTER_POWER_LOSS && had_power_loss && verified != 0) &&
    !(GOAL == SERVES_PAST_FROZEN_REPLICA && built == 1 && HELD(2, 0) == 0 && answer[1] != 0))
}

inline build_config() {                                                 /* T4 */
  t = which; x = base[t]; f = 99;
  for (s : 0 .. 1) {
    STATUS(t, s) = STATUS(x, s);
    if
    :: STATUS(x, s) == OPEN ->
       CUT(t, s) = MAX(CUT(t, s), CUT(x, s));
       f = MIN(f, FLOOR(x, s) + CUT(t, s));
       STATUS(t, s) = (IN(s, arg) -> CLOSED : OPEN)
    :: STATUS(x, s) == CLOSED && BUG == RECUT_CLOSED -> CUT(t, s) = MAX(CUT(t, s), CUT(x, s))
    :: else -> CUT(t, s) = CUT(x, s)
    fi
  }
  /* Under this bug every reporter's rows from its peers are still in the network. */
  f = (f == 99 || BUG == FLOOR_FROM_FRONTIERS -> 0 : f);
  bound[t] = MAX(bound[x], f);
  floor1[t] = floor1[x];
  if
  :: STATUS(x, 1) == ABSENT && IN(1, arg) -> STATUS(t, 1) = OPEN; floor1[t] = bound[t]
  :: else
  fi;
  members[t] = set; built = built | BIT(t);
  reporters[t] = 0; verified_reporters[t] = 0; base[t] = 0
}

/* `set` restarts. Replica `who` keeps its disk (arg 0), gets an empty one or the oldest
 * (arg 1), or gets the one from just after its last accept (arg 2). */
inline restart() {                                                      /* S1, S2 */
  crashes++;
  joined = joined & ~set;
  verified = (BUG == TRUST_DISK -> verified : verified & ~set);
  for (t : 0 .. TERMS) {
    named[t] = (reporters[t] != 0 || IN(t, built) -> named[t] & ~set : named[t])
  }
  if
  :: arg != 0 ->
     lost = BIT(who);
     blank = (TRUSTS && arg == 1 && BUG != EMPTY_DISK_IS_TRUSTED -> BIT(who) : blank);
     accepted[who] = (arg == 1 -> 0 : accepted[who]);
     promised[who] = accepted[who];
     for (s : 0 .. 1) { HELD(who, s) = MIN(HELD(who, s), CUT(accepted[who], s)) }
  :: else
  fi;
  for (r : 0 .. 2) { epoch[r] = (IN(r, set) -> accepted[r] : epoch[r]) }
  had_power_loss = (GOAL != 0 && (had_power_loss || set == ALL));
  had_disk_loss = (GOAL != 0 && (had_disk_loss || arg != 0))
}

inline adopt() {                                                        /* V2, V3 */
  epoch[who] = which;
  for (s : 0 .. 1) {
    if
    :: BUG != NO_MARKS && IN(who, members[which]) && STATUS(accepted[who], s) == OPEN ->
#if PROXIES
       OWN_MARK(which, who, s) = (members[which] == ALL -> HELD(who, s) : 0);
#endif
       MARK(which, s) = MAX(MARK(which, s), HELD(who, s))
    :: else
    fi
  }
}

inline apply() {
  if
  :: op == Store ->                                                     /* D1, D2 */
     HELD(who, which)++;
     x = (which == 0 && HELD(who, 0) > takeover_at -> BIT(HELD(who, 0)) : 0);
     from_standby[who] = from_standby[who] | x
  :: op == Wedge ->                                                     /* T2 */
     promised[who] = which;
     reporters[which] = reporters[which] | BIT(who);
     verified_reporters[which] = verified_reporters[which] |
                                 ((TRUSTS -> ~blank : verified) & BIT(who));
     base[which] = MAX(base[which], accepted[who]);
     for (s : 0 .. 1) { CUT(which, s) = MAX(CUT(which, s), HELD(who, s)) }
  :: op == Build -> build_config()
  :: op == Accept ->                                                    /* T5 */
     promised[who] = which; accepted[who] = which; epoch[who] = which;
     blank = blank & ~BIT(who);
     joined = joined | BIT(who)
  :: op == NewView ->                                                   /* V1 */
     members[which] = set; term_of[which] = accepted[who]; adopt()
  :: op == Adopt -> adopt()
#if PROXIES
  :: op == Name -> pair[which] = set
#endif
  :: op == Restart -> restart()
  :: op == CatchUp ->
     promised[who] = promised[which]; accepted[who] = accepted[which]; epoch[who] = epoch[which];
     for (s : 0 .. 1) { HELD(who, s) = MAX(HELD(who, s), HELD(which, s)) }
     joined = joined | BIT(who)
  fi
}

#define QUORUM(t) (MAJORITY(verified_reporters[t]) \
                   || (reporters[t] == ALL && BUG != RESTARTED_NEVER_VOTE))      /* T3 */

#define BUILD(t, m) \
  :: !IN(t, built) && QUORUM(t) && (((m) & ~reporters[t]) == 0 || BUG == MEMBER_NOT_REPORTER) -> \
     op = Build; which = t; set = m; \
     if :: arg = 0 :: STATUS(base[t], 0) == OPEN -> arg = 1 fi; \
     if :: skip :: N1 > 0 && STATUS(base[t], 1) != CLOSED -> arg = arg | 2 fi
#define BUILDS(t) BUILD(t, 3) BUILD(t, 5) BUILD(t, 6) BUILD(t, 7)

#define TERM_STEPS(r, t) \
  :: !IN(t, built) && promised[r] < t && NAMED(r, t) -> op = Wedge; who = r; which = t \
  :: IN(t, built) && NAMED(r, t) && accepted[r] < t \
     && (promised[r] <= t || BUG == NO_PROMISE_RECHECK) \
     && (IN(r, members[t]) || IN(t, committed)) \
     && (HOLDS_CUTS(r, t) || BUG == ACCEPT_WITHOUT_FETCH) -> op = Accept; who = r; which = t

#define MAY_ADOPT(r, e) (ACTIVE(r) && IN(accepted[r], committed) && epoch[r] < e)
#define VIEW_STEPS(r, e) \
  :: MAY_ADOPT(r, e) && members[e] == 0 -> op = NewView; who = r; which = e; \
     if :: set = 3 :: set = 5 :: set = 6 :: set = 7 fi \
  :: MAY_ADOPT(r, e) && members[e] != 0 && term_of[e] == accepted[r] -> op = Adopt; who = r; which = e

#define REPLICA_STEPS(r) \
  :: HELD(r, 0) < N0 -> op = Store; who = r; which = 0 \
  :: HELD(r, 1) < N1 && opened1 -> op = Store; who = r; which = 1 \
  :: crashes < CRASHES -> op = Restart; who = r; \
     if :: set = BIT(r) :: set = ALL fi; \
     if :: arg = 0 :: (lost & ~BIT(r)) == 0 -> arg = 1 \
        :: (lost & ~BIT(r)) == 0 && (!TRUSTS || BUG == AN_OLD_DISK_AFTER_ALL) -> arg = 2 fi \
  :: BUG == CATCH_UP_FROM_PEER && !IN(r, joined) && IN((r + 1) % 3, joined) -> \
     op = CatchUp; who = r; which = (r + 1) % 3

/* A proxy does nothing until it is used, so two give theirs in the step that names the view. */
#define PROXY_STEPS_OF(p, m) \
  :: members[(p) / 2] == ALL && pair[p] == 0 && ((m) & ~sent_row[(p) / 2]) == 0 \
     && IN(term_of[(p) / 2], committed) \
     && (((m) & pair[(p) ^ 1]) == 0 || BUG == PROXY_GIVEN_TWICE) -> op = Name; which = p; set = m
#define ASKER_STEPS(p) PROXY_STEPS_OF(p, 3) PROXY_STEPS_OF(p, 5) PROXY_STEPS_OF(p, 6)
#define PROXY_STEPS(e) ASKER_STEPS((2 * (e))) ASKER_STEPS((2 * (e) + 1))

#define EACH_REPLICA(steps, k) steps(0, k) steps(1, k) steps(2, k)

active proctype group() {
  d_step {
    for (t : 0 .. TERMS) { named[t] = ALL; term_of[t] = t }
    members[0] = ALL; sent_row[0] = ALL; STATUS(0, 0) = OPEN
  }
end:
  do
  :: atomic {
       if
       REPLICA_STEPS(0) REPLICA_STEPS(1) REPLICA_STEPS(2)
       EACH_REPLICA(TERM_STEPS, 1) BUILDS(1)
#if TERMS >= 2
       EACH_REPLICA(TERM_STEPS, 2) BUILDS(2)
#endif
#if VIEWS >= 1
       EACH_REPLICA(VIEW_STEPS, NT)
#endif
#if VIEWS >= 2
       EACH_REPLICA(VIEW_STEPS, (NT + 1))
#endif
#if PROXIES
       PROXY_STEPS(0) PROXY_STEPS(1)
#if NE > 2
       PROXY_STEPS(2)
#endif
#if NE > 3
       PROXY_STEPS(3)
#endif
#endif
       fi;
       d_step {
         begin_step();
         apply(); send_rows(); deliver(); ack_at_gateway(); deliver_by_proxy();
         show_what_is_held(); deliver_by_any_two(); release_effects(); act_on_commits();
         for (r : 0 .. 2) {
           for (t : 0 .. TERMS) {
             if
             :: (IN(t, committed) || (BUG == USE_ON_ACCEPT && accepted[r] == t)) && HOLDS_CUTS(r, t) ->
                serve_reads()
             :: else
             fi
           }
         }
         check_promises(); check_goal();
         end_step()
       }
     }
  od
}
