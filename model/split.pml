/* A writer that sends each replica any batch under any number (W1 to W5), in one stream.
 *
 * A log is a node of a binary tree: 0 is empty, and 2n+1 and 2n+2 are n with either batch added.
 * Equal running checksums are equal nodes. A replica's row in a term is its log while it was active
 * there, and anyone may answer from any version that a majority's rows of a committed term show.
 */

#include "notation.pml"

#ifndef TERMS
#define TERMS 1
#endif
#ifndef LOGS
#define LOGS 7    /* 3 for one batch, and 7 for two */
#endif

#define ROWS_ONLY_COUNT     1
#define CUT_AT_THE_MOST     2
#define SILENCE_HOLDS_NONE  3
#define ACCEPT_BY_COUNT     4
#define DROP_ALL_ON_INSTALL 5

#define SPLIT_IS_HEALED 1

mtype = { Append, Fetch, Promise, Build, Drop, Accept };

byte stored[3], promised[3], accepted[3];
byte row[3 * (TERMS + 1)], report[3 * (TERMS + 1)], reported_term[3 * (TERMS + 1)];
byte reporters[TERMS + 1], acceptors[TERMS + 1] = 0, cut[TERMS + 1];
byte built = 1;   /* a set of terms */
byte final;       /* the longest version that was answered from, or committed */
bit dropped;

hidden byte answers_agree, commit_keeps_answers, final_is_on_a_majority, base, best, holders, waits;

#define UP(v) (((v) - 1) / 2)
#define DEPTH(v) ((v) == 0 -> 0 : ((v) < 3 -> 1 : 2))
#define STARTS(v, w) ((v) == 0 || (v) == (w) || (w) > 2 && (v) == UP(w))
#define AGREE(v, w) (STARTS(v, w) || STARTS(w, v))
#define SHARED(v, w) (STARTS(v, w) -> (v) : (STARTS(UP(v), w) -> UP(v) : 0))
#define TWO_OR_MORE(replicas) ((replicas) == 3 || (replicas) >= 5)
#define COMMITTED(u) ((u) == 0 || TWO_OR_MORE(acceptors[u]))
#define HOLDS_CUT(a, u) \
  (STARTS(cut[u], stored[a]) || BUG == ACCEPT_BY_COUNT && DEPTH(stored[a]) >= DEPTH(cut[u]))
#define SHOWS(w, v) (STARTS(v, w) || BUG == ROWS_ONLY_COUNT && DEPTH(w) >= DEPTH(v))

/* W4. The longest version that a majority may hold, counting those that did not report. */
inline build(u) {
  base = 0;
  for (r : 0 .. 2) { base = (IN(r, set) -> MAX(base, reported_term[3 * u + r]) : base) }
  best = cut[base]; waits = 0; ok = 1;
  for (r : 0 .. 2) {
    ok = ok && (!IN(r, set) || AGREE(report[3 * u + r], best));
    best = (IN(r, set) && STARTS(best, report[3 * u + r]) -> report[3 * u + r] : best)
  }
  if
  :: ok || BUG == CUT_AT_THE_MOST
  :: else ->
     best = cut[base];
     for (x : 1 .. LOGS - 1) {
       holders = 0;
       for (r : 0 .. 2) { holders = holders | (IN(r, set) && STARTS(x, report[3 * u + r])) << r }
       if
       :: holders != 0 && STARTS(cut[base], x) &&
          TWO_OR_MORE(holders | (BUG == SILENCE_HOLDS_NONE -> 0 : 7 - set)) ->
          waits = waits || !AGREE(x, best); best = x
       :: else
       fi
     }
  fi;
  if
  :: !waits ->
     cut[u] = best; built = built | BIT(u); reporters[u] = 0;
     for (r : 0 .. 2) { report[3 * u + r] = 0; reported_term[3 * u + r] = 0 }
  :: else
  fi
}

inline apply() {
  if
  :: op == Append -> stored[who] = 2 * stored[who] + 1 + arg
  :: op == Fetch ->   /* the peer's next batch, whatever lies beneath it */
     x = (DEPTH(stored[which]) > DEPTH(stored[who]) + 1 -> UP(stored[which]) : stored[which]);
     stored[who] = 2 * stored[who] + 2 - x % 2
  :: op == Promise ->
     promised[who] = which;
     if
     :: !IN(which, built) ->
        reporters[which] = reporters[which] | BIT(who);
        report[3 * which + who] = stored[who]; reported_term[3 * which + who] = accepted[who]
     :: else
     fi
  :: op == Build -> build(which)
  :: op == Drop ->    /* W5: before the commit, only what differs from the cut */
     stored[who] = (arg -> 0 : SHARED(stored[who], cut[which])); dropped = GOAL != 0
  :: op == Accept ->
     promised[who] = which; accepted[who] = which; acceptors[which] = acceptors[which] | BIT(who)
  fi;
  if
  :: op != Build && op != Drop && promised[who] == accepted[who] &&
     DEPTH(stored[who]) > DEPTH(row[3 * accepted[who] + who]) ->
     row[3 * accepted[who] + who] = stored[who]
  :: else
  fi
}

inline check() {
  for (t : 0 .. TERMS) {
    if
    :: COMMITTED(t) ->
       CHECK(commit_keeps_answers, AGREE(cut[t], final));
       final = MAX(final, cut[t]);
       for (x : 1 .. LOGS - 1) {   /* W2 */
         holders = 0; ok = 0;
         for (r : 0 .. 2) {
           holders = holders | SHOWS(row[3 * t + r], x) << r;
           ok = ok || STARTS(x, row[3 * t + r])
         }
         if
         :: ok && TWO_OR_MORE(holders) ->
            CHECK(answers_agree, AGREE(x, final));
            final = MAX(final, x);
            for (j : t + 1 .. TERMS) { CHECK(commit_keeps_answers, !COMMITTED(j) || STARTS(x, cut[j])) }
         :: else
         fi
       }
    :: else
    fi
  }
  holders = 0;
  for (r : 0 .. 2) { holders = holders | STARTS(final, stored[r]) << r }
  CHECK(final_is_on_a_majority, TWO_OR_MORE(holders) || BUG == ROWS_ONLY_COUNT);
  CHECK(goal_not_reached, !(GOAL == SPLIT_IS_HEALED && dropped && final != 0 && holders == 7))
}

#define FETCH(a, p) :: DEPTH(stored[p]) > DEPTH(stored[a]) -> op = Fetch; who = a; which = p
#define MAY_INSTALL(a, u) (u <= TERMS && IN(u, built) && promised[a] <= u && accepted[a] < u)
#define DIFFERS(a, u) (!AGREE(stored[a], cut[u]))
#define IN_TERM(a, u) \
  :: u <= TERMS && promised[a] < u -> op = Promise; who = a; which = u \
  :: MAY_INSTALL(a, u) && DIFFERS(a, u) -> \
     op = Drop; who = a; which = u; arg = BUG == DROP_ALL_ON_INSTALL \
  :: u <= TERMS && COMMITTED(u) && DIFFERS(a, u) -> op = Drop; who = a; which = u; arg = 1 \
  :: MAY_INSTALL(a, u) && HOLDS_CUT(a, u) -> op = Accept; who = a; which = u
#define STEPS(a) \
  :: 2 * stored[a] + 2 < LOGS -> op = Append; who = a; select(arg : 0 .. 1) \
  FETCH(a, (a + 1) % 3) FETCH(a, (a + 2) % 3) IN_TERM(a, 1) IN_TERM(a, 2)
#define BUILD(u, some) \
  :: u <= TERMS && !IN(u, built) && (reporters[u] & some) == some -> op = Build; which = u; set = some
#define BUILDS(u) BUILD(u, 3) BUILD(u, 5) BUILD(u, 6) BUILD(u, 7)

active proctype group() {
end:
  do
  :: atomic {
       if
       STEPS(0) STEPS(1) STEPS(2) BUILDS(1) BUILDS(2)
       fi;
       d_step { begin_step(); apply(); check(); end_step() }
     }
  od
}
