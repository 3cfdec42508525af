/* Terms and restarts without views: the part that all models but group.pml share.
 *
 * Members are left out, in a way that only adds behaviour. Any reporter may accept a config,
 * any majority that accepts it commits it, and any majority whose rows of one term cover a
 * batch delivers it. That includes every choice of first members and every series of views.
 * The network is as in group.pml.
 *
 * A term's proposer is its first reporter: it promises before it sends Wedge, and gives the term
 * up if it restarts. Its promise is what stops a lower term once another reporter has lost its
 * disk, and with it the promise behind a report that the proposer still counts.
 *
 * The including model defines REPLICAS, and the guard HOLDS_CUTS(r, t).
 */

#ifndef TERMS
#define TERMS 2   /* terms after the founding term 0 */
#endif
#ifndef CRASHES
#define CRASHES 1 /* each is one restart, or a power loss of all */
#endif

#define PROPOSER_PROMISES_LATE 20   /* a planted bug */

#define NT (TERMS + 1)
#define ALL (BIT(REPLICAS) - 1)
#define FOUNDERS 7
#define TWO_OR_MORE(set) (((set) & ((set) - 1)) != 0)

#define INTACT_DISK 0
#define OLDEST_DISK 1   /* or an empty one */
#define STALE_DISK  2   /* as it was just after its last accept */

byte promised[REPLICAS], accepted[REPLICAS];
byte verified = FOUNDERS;
byte joined = FOUNDERS;   /* accepted its config in this incarnation */
byte lost;                /* lost disk state and is not verified again yet; one at most */
byte crashes;

byte unnamed[NT];         /* replicas that restarted after the term fixed its names */
byte reporters[NT], verified_reporters[NT], base[NT], acceptors[NT];
byte proposer[NT];        /* a set of one, until the term is built */
byte built = 1, committed = 1, given_up;   /* sets of terms */

mtype = { Store, Wedge, Build, Accept, Restart, Wipe };

#define ACTIVE(r) (IN(r, joined) && promised[r] == accepted[r])

/* T3, for one roster. */
#define HEARD_FROM(t, roster) \
  (TWO_OR_MORE(verified_reporters[t] & (roster)) || (reporters[t] & (roster)) == (roster))

inline wedge() {                                                        /* T1, T2 */
  proposer[which] = (reporters[which] == 0 && BUG != PROPOSER_PROMISES_LATE -> BIT(who) : proposer[which]);
  promised[who] = which;
  reporters[which] = reporters[which] | BIT(who);
  verified_reporters[which] = verified_reporters[which] | (verified & BIT(who));
  base[which] = MAX(base[which], accepted[who])
}

inline finish_build() {
  built = built | BIT(which); verified_reporters[which] = 0; base[which] = 0; proposer[which] = 0
}

inline accept() {                                                       /* T5 */
  promised[who] = which; accepted[who] = which; joined = joined | BIT(who)
}

inline commit(term) {                                                   /* T6 */
  committed = committed | BIT(term); reporters[term] = 0
}

inline verify() {                                                       /* T7 */
  for (r : 0 .. REPLICAS - 1) {
    x = (IN(r, joined) && IN(accepted[r], committed) -> BIT(r) : 0);
    verified = verified | x; lost = lost & ~x
  }
}

/* `set` restarts, and replica `who` comes back with the disk that `arg` names. */
inline restart() {                                                      /* S1, S2 */
  joined = joined & ~set; verified = verified & ~set;
  for (t : 1 .. TERMS) {
    unnamed[t] = unnamed[t] | (reporters[t] != 0 || IN(t, built) -> set : 0);
    if
    :: proposer[t] & set ->
       given_up = given_up | BIT(t);
       proposer[t] = 0; reporters[t] = 0; verified_reporters[t] = 0; base[t] = 0; unnamed[t] = 0
    :: else
    fi
  }
  if
  :: arg != INTACT_DISK ->
     accepted[who] = (arg == OLDEST_DISK -> 0 : accepted[who]);
     promised[who] = accepted[who]
  :: else
  fi
}

inline crash() {
  crashes++; lost = (arg != INTACT_DISK -> BIT(who) : lost); restart()
}

#define TERM_STEPS(r, t) \
  :: !IN(t, built | given_up) && promised[r] < t && !IN(r, unnamed[t]) -> \
     op = Wedge; who = r; which = t \
  :: IN(t, built) && !IN(r, unnamed[t]) && accepted[r] < t && promised[r] <= t \
     && (IN(r, reporters[t]) || IN(t, committed)) && HOLDS_CUTS(r, t) -> \
     op = Accept; who = r; which = t

#define CRASH_STEPS(r) \
  :: crashes < CRASHES -> op = Restart; who = r; \
     if :: set = BIT(r) :: set = ALL fi; \
     if \
     :: arg = INTACT_DISK \
     :: (lost & ~BIT(r)) == 0 -> arg = OLDEST_DISK \
     :: (lost & ~BIT(r)) == 0 -> arg = STALE_DISK \
     fi
