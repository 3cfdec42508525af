/* Side streams and the late frontier (L2, L3).
 *
 * Three replicas, one ordinary stream that is never closed, and at most one open side stream,
 * named by the term that opened it. The ordinary stream's batch n is sealed at n. A side stream has
 * two batches. The first logs one entry at the floor, which is the least stamp that it may take.
 * The second is empty, and is sealed past every revision.
 */

#define REPLICAS 3
#include "notation.pml"

#ifndef SEALS
#define SEALS 1   /* batches of the ordinary stream, and so revisions 0 to SEALS - 1 */
#endif

#define FRONTIER_IGNORES_SIDE 1
#define SEAL_ONLY_HELD        2
#define FLOOR_FROM_LAST_SIDE  3
#define FINAL_AT_THE_SEAL     4
#define PAST_THE_FRONTIER     5

#define FRONTIER_PASSES_SILENT_SIDE 1
#define ENTRY_AFTER_A_REVISION      2

#include "terms.pml"

#define MAIN NT          /* the ordinary stream's index */
#define NONE (NT + 1)
#define NS (NT + 1)

/* What a term does about the side stream of its base. */
#define KEEP  0
#define OPEN  1   /* and closes any other */
#define CLOSE 2

byte held[3 * NS];
#define HELD(r, s) held[NS * (r) + (s)]
byte floor_of[NT];
#define SIDE_SEAL(s, count) ((count) < 2 -> floor_of[s] : SEALS + 1)

/* Configs. Until a term is built, its cuts gather the reports. */
byte open_in[NT], bound[NT], cut[NT * NS];
#define CUT(t, s) cut[NS * (t) + (s)]
byte main_row[3 * NT], side_row[3 * NT];
#define ROW(rows, t, r) rows[3 * (t) + (r)]
#define MIDDLE(rows, t) \
  MAX(MIN(ROW(rows, t, 0), ROW(rows, t, 1)), MIN(MAX(ROW(rows, t, 0), ROW(rows, t, 1)), ROW(rows, t, 2)))

/* What the outside world has seen. An entry goes by the name of its stream. */
byte opened = 1, acked;
byte answer[SEALS + 2];   /* 0, or 128 + the set of entries served at that revision */

hidden byte frontier, P2_not_cut_off, P3_same_revision, P7_not_beneath_a_revision;

#define HOLDS_CUTS(r, t) true   /* accept_config fetches within its step */

inline build_config() {                                                 /* T4, L2 */
  t = which; x = base[t]; e = open_in[x];
  for (s : 0 .. MAIN) {
    CUT(t, s) = (s == e || s == MAIN -> MAX(CUT(t, s), CUT(x, s)) : CUT(x, s))
  }
  bound[t] = MAX(bound[x], CUT(t, MAIN));
  open_in[t] = (arg == KEEP -> e : (arg == OPEN -> t : NONE));
  floor_of[t] = (arg != OPEN -> 0 : (BUG == FLOOR_FROM_LAST_SIDE && e == NONE -> 0 : bound[t]));
  finish_build()
}

inline apply() {
  if
  :: op == Store -> HELD(who, which)++                                  /* D1 */
  :: op == Wedge ->
     wedge();
     for (s : 0 .. MAIN) { CUT(which, s) = MAX(CUT(which, s), HELD(who, s)) }
  :: op == Build -> build_config()
  :: op == Accept ->                                                    /* T5 */
     for (s : 0 .. MAIN) { HELD(who, s) = MAX(HELD(who, s), CUT(which, s)) }
     accept(); acceptors[which] = acceptors[which] | BIT(who)
  :: op == Restart ->
     crash();
     for (s : 0 .. MAIN) {
       HELD(who, s) = (arg != INTACT_DISK -> MIN(HELD(who, s), CUT(accepted[who], s)) : HELD(who, s))
     }
  fi
}

inline send_rows() {                                                    /* D3 */
  for (r : 0 .. 2) {
    t = accepted[r]; e = open_in[t];
    ROW(main_row, t, r) = (ACTIVE(r) -> HELD(r, MAIN) : ROW(main_row, t, r));
    ROW(side_row, t, r) = (ACTIVE(r) && e != NONE -> HELD(r, e) : ROW(side_row, t, r))
  }
}

/* Reads at every revision that a replica holding all of config t could serve. */
inline serve_reads() {                                                  /* D4, D5, L3 */
  e = open_in[t];
  n = (e != NONE -> MAX(CUT(t, e), MIDDLE(side_row, t)) : 0);
  opened = opened | (e != NONE -> BIT(e) : 0);
  frontier = MAX(bound[t], MIDDLE(main_row, t));
  i = (BUG == SEAL_ONLY_HELD && e != NONE -> MAX(n, HELD(0, e)) : n);
  f = (e == NONE || BUG == FRONTIER_IGNORES_SIDE -> frontier : MIN(frontier, SIDE_SEAL(e, i)));
  f = (BUG == PAST_THE_FRONTIER && e != NONE -> SIDE_SEAL(e, n) : f) + (BUG == FINAL_AT_THE_SEAL);
  j = 0;
  for (s : 0 .. TERMS) { j = j | ((s == e -> n : CUT(t, s)) > 0 -> BIT(s) : 0) }
  acked = acked | j;
  for (at : 0 .. SEALS) {
    x = 128;
    for (s : 0 .. TERMS) { x = x | (floor_of[s] <= at -> j & BIT(s) : 0) }
    CHECK(P3_same_revision, at >= f || answer[at] == 0 || answer[at] == x);
    answer[at] = (at < f -> x : answer[at])
  }
  CHECK(goal_not_reached, !(GOAL == FRONTIER_PASSES_SILENT_SIDE && e != NONE && n == 0 &&
                            frontier == SEALS && floor_of[e] == 0))
}

inline check_promises() {
  for (s : 0 .. TERMS) {
    for (at : 0 .. SEALS) {
      CHECK(P7_not_beneath_a_revision,
            !IN(s, acked) || answer[at] == 0 || floor_of[s] > at || IN(s, answer[at]))
    }
    for (t : s .. TERMS) {
      CHECK(P2_not_cut_off, !IN(s, acked) || !IN(t, committed) || open_in[t] == s || CUT(t, s) > 0)
    }
  }
  CHECK(goal_not_reached, !(GOAL == ENTRY_AFTER_A_REVISION && answer[0] == 128 + BIT(0) && IN(1, acked)))
}

#define STORE(r, s) :: IN(s, opened) && HELD(r, s) < 2 -> op = Store; who = r; which = s
#define STORES(s) STORE(0, s) STORE(1, s) STORE(2, s)
#define SEAL(r) :: HELD(r, MAIN) < SEALS -> op = Store; who = r; which = MAIN
#define TERM(t) \
  TERM_STEPS(0, t) TERM_STEPS(1, t) TERM_STEPS(2, t) STORES(t) \
  :: !IN(t, built) && HEARD_FROM(t, ALL) -> op = Build; which = t; \
     if :: arg = KEEP :: arg = OPEN :: open_in[base[t]] != NONE -> arg = CLOSE fi

#ifndef SIDE_FIRST
#define SIDE_FIRST 1   /* with 0, the founding config has no side stream */
#endif

active proctype group() {
  acceptors[0] = ALL; open_in[0] = (SIDE_FIRST -> 0 : NONE); opened = SIDE_FIRST;
end:
  do
  :: atomic {
       if
       SEAL(0) SEAL(1) SEAL(2) STORES(0) TERM(1)
#if TERMS >= 2
       TERM(2)
#endif
       CRASH_STEPS(0) CRASH_STEPS(1) CRASH_STEPS(2)
       fi;
       d_step {
         begin_step(); apply(); send_rows();
         for (t : 0 .. TERMS) {
           if
           :: TWO_OR_MORE(acceptors[t]) -> commit(t); acceptors[t] = ALL; serve_reads()
           :: else
           fi
         }
         verify(); check_promises(); end_step()
       }
     }
  od
}
