/* A forced recovery (I4), and a disk of another life (I1 to I3).
 *
 * A term is wedged and built in one step, and then accepted by one replica at a time. One record
 * may be saved in each term. A replica that accepts a config keeps whatever else it holds, since
 * only counts are compared: so it is right only if it never held what that config lacks.
 */

#include "notation.pml"

#ifndef TERMS
#define TERMS 3
#endif
#ifndef FOREIGN
#define FOREIGN 0   /* the one bad disk is of another life, and not empty */
#endif

#define NOTHING_SET_ASIDE 1
#define NO_LIVES          2

#define ABANDONED_IS_SET_ASIDE 1
#define FOREIGN_REJOINS        2

#define NT (TERMS + 2)
#define STRANGE (TERMS + 1)   /* the other life's term, and its record */
#define LEAP 8
#define TWO_OR_MORE(set) (((set) & ((set) - 1)) != 0)

byte rank[NT];                /* the order of terms: the counter, and then the earlier wins */
byte content[NT], branch[NT], named[NT], acceptors[NT];
byte heard, heard_at[3];      /* by the forced term, with what each had accepted */
byte promised[3], accepted[3], on_branch[3], data[3];
byte verified = 7, intact = 7, strangers;
byte built, forced, committed = 1;
byte owed;                    /* records that every later term must have */
bit  had_bad_disk, had_restart, was_set_aside;

hidden byte P2_not_cut_off, P3_same_records, P3_past_stays;

mtype = { Term, Force, Accept, Save, Restart, Spoil, Disown };

#define CONTINUES(r, t) \
  (BUG == NOTHING_SET_ASIDE || on_branch[r] == branch[t] \
   || (branch[t] != 0 && IN(r, heard) && heard_at[r] == accepted[r]))

inline empty_disk(r) {
  data[r] = 0; promised[r] = 0; accepted[r] = 0; on_branch[r] = 0;
  intact = intact & ~BIT(r); strangers = strangers & ~BIT(r)
}

inline restart(replicas) {
  verified = verified & ~(replicas);
  for (t : 1 .. TERMS) { named[t] = named[t] & ~(replicas) }
}

/* `set` reports. Nothing happens unless that is a quorum. */
inline build() {
  f = STRANGE + 1; n = 0; s = 0; x = 0;
  for (r : 0 .. 2) {
    if
    :: IN(r, set) ->
       n = MAX(n, rank[promised[r]] / 8);
       f = (IN(r, intact) && (f > STRANGE || rank[accepted[r]] > rank[f]) -> accepted[r] : f)
    :: else
    fi
  }
  for (r : 0 .. 2) {
    if
    :: f <= STRANGE && IN(r, set & intact) && CONTINUES(r, f) -> s = s | BIT(r); x = x | data[r]
    :: else
    fi
  }
  ok = TWO_OR_MORE(s & verified) || (set == 7 && TWO_OR_MORE(s));
  if
  :: (op == Term && ok) || (op == Force && !ok && s != 0) ->
     built++; named[built] = set; content[built] = x; branch[built] = branch[f];
     if
     :: op == Force ->
        forced = built; branch[built] = built; heard = s;
        owed = 0; n = n + LEAP;
        for (r : 0 .. 2) { heard_at[r] = accepted[r] }
     :: else
     fi;
     rank[built] = (n + 1) * 8 + 7 - built;
     for (r : 0 .. 2) { promised[r] = (IN(r, set) -> built : promised[r]) }
  :: else
  fi
}

inline accept() {
  if
  :: !CONTINUES(who, which) && data[who] != 0 ->
     empty_disk(who); restart(BIT(who)); was_set_aside = 1
  :: else ->
     data[who] = data[who] | content[which]; accepted[who] = which; on_branch[who] = branch[which];
     intact = intact | BIT(who); acceptors[which] = acceptors[which] | BIT(who);
     if
     :: TWO_OR_MORE(acceptors[which]) ->
        CHECK(P2_not_cut_off, (owed & ~content[which] & (BIT(which) - 1)) == 0);
        CHECK(P3_past_stays, branch[which] == 0
                             || (content[which] & (BIT(forced) - 1)) == content[forced]);
        committed = committed | BIT(which);
        verified = verified | (acceptors[which] & named[which])
     :: else
     fi
  fi
}

inline apply() {
  if
  :: op == Term || op == Force -> build()
  :: op == Accept -> accept()
  :: op == Save ->
     for (r : 0 .. 2) { data[r] = data[r] | (IN(r, set) << which) }
     owed = owed | (which >= forced -> BIT(which) : 0)
  :: op == Restart -> had_restart = 1; restart(set)
  :: op == Spoil ->
     had_bad_disk = 1; empty_disk(who); restart(BIT(who));
     if
     :: FOREIGN ->
        promised[who] = STRANGE; accepted[who] = STRANGE; data[who] = BIT(STRANGE);
        intact = intact | BIT(who); strangers = (BUG == NO_LIVES -> 0 : BIT(who))
     :: else
     fi
  :: op == Disown -> empty_disk(who); was_set_aside = 1
  fi
}

inline check_promises() {
  for (r : 0 .. 2) {
    t = accepted[r];
    CHECK(P3_same_records, !IN(r, verified) || !IN(t, committed)
          || ((data[r] & ~BIT(t)) == content[t] && !IN(STRANGE, data[r])))
  }
  CHECK(goal_not_reached, !(GOAL != 0 && was_set_aside
                            && (GOAL == ABANDONED_IS_SET_ASIDE -> forced != 0 : verified == 7)))
}

#define ACTIVE(r, t) (IN(r, named[t]) && promised[r] == t && accepted[r] == t)
#define ALL_ACTIVE(replicas, t) \
  ((!IN(0, replicas) || ACTIVE(0, t)) && (!IN(1, replicas) || ACTIVE(1, t)) \
   && (!IN(2, replicas) || ACTIVE(2, t)))

#define MAJORITY_STEPS(replicas) \
  :: built < TERMS && ((replicas) & strangers) == 0 -> op = Term; set = replicas \
  :: built < TERMS && ((replicas) & strangers) == 0 && forced == 0 -> op = Force; set = replicas \
  :: built > 0 && IN(built, committed) && ALL_ACTIVE(replicas, built) -> \
     op = Save; set = replicas; which = built

#define ACCEPT_STEP(r, t) \
  :: IN(r, named[t]) && accepted[r] != t -> \
     op = Accept; who = r; which = t

#define REPLICA_STEPS(r) \
  ACCEPT_STEP(r, promised[r]) \
  :: !had_restart -> op = Restart; if :: set = BIT(r) :: set = 7 fi \
  :: !had_bad_disk -> op = Spoil; who = r \
  :: IN(r, strangers) && TWO_OR_MORE(verified) -> op = Disown; who = r

active proctype group() {
  rank[STRANGE] = 6 * 8;
end:
  do
  :: atomic {
       if
       MAJORITY_STEPS(3) MAJORITY_STEPS(5) MAJORITY_STEPS(6) MAJORITY_STEPS(7)
       REPLICA_STEPS(0) REPLICA_STEPS(1) REPLICA_STEPS(2)
       fi;
       d_step { begin_step(); apply(); check_promises(); end_step() }
     }
  od
}
