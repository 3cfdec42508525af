/* The ceiling on a group's clocks (C1, C2, C5). A clock is right or far ahead, and any may change at
 * any time, a client's too. No jump lasts long enough to be followed (C3). A client may be away.
 * A node that restarts recalls its ceiling, and one that reboots does not. A start hears all three.
 * Links are slow: a peer's clock or ceiling may seem slow by its trip, and so set a ceiling low.
 * A replica whose clock is beneath the ceiling goes by that, if the client's clock is there too.
 */

#include "notation.pml"

#define WALL_CLOCK_ALONE        1
#define RESTART_BEGINS_AGAIN    2
#define MIDDLE_CLOCK_PREVAILS   3
#define CLIENT_IS_NOT_HEARD     4
#define NO_CLIENT_IS_CONSENT    5
#define FIRST_CLOCK_IS_CLAIMED  6
#define NOTHING_IS_RECALLED     7
#define ONLY_ITS_OWN_RECALLED   8
#define HEIR_RECALLS_NOTHING    9
#define ALLOWANCE_HAS_NO_BOUND  10
#define CLIENT_PASSES_CEILING   11

#define STARTS_AGAIN 1

mtype = { Jump, Leave, Rise, Mend, Restart, Reboot, Inherit, Begin, Seal };

#define CLIENT 3

byte ahead;                 /* the set of wrong clocks */
byte anchored = 7, high;    /* the replicas that have a ceiling, and those whose ceiling is ahead */
byte kept = 7, kept_high;   /* the same, of the ceilings that are stored in this boot */
byte low, kept_low;         /* the same, of the ceilings that a trip has left beneath the time */
bit  all_were_wrong;        /* at a start after all have rebooted, which nothing can tell from a long outage */
byte claims;                /* with the bug, those whose own clocks were ahead as they began */
bit  away, began, sealed_ahead;

hidden byte future_not_sealed, ceiling_never_falls;

#define NODES (ahead & 7)
#define MIDDLE_IS_AHEAD (NODES == 3 || NODES >= 5)
#define WITNESSED \
  ((away && BUG == NO_CLIENT_IS_CONSENT) || (!away && IN(CLIENT, ahead)) || BUG == CLIENT_IS_NOT_HEARD)
#define RECALLS(r) \
  (BUG != NOTHING_IS_RECALLED && (BUG == ONLY_ITS_OWN_RECALLED -> IN(r, kept) : kept != 0))
#define HAS_JUMPED(r) (MIDDLE_IS_AHEAD && RECALLS(r) && kept_high == 0)
#define HEIR_RECALLS (BUG != HEIR_RECALLS_NOTHING)
#define AGREED \
  (!MIDDLE_IS_AHEAD || ((NODES == 7 || BUG == MIDDLE_CLOCK_PREVAILS) \
                        && WITNESSED))

inline apply() {
  if
  :: op == Jump -> ahead = ahead ^ BIT(who)
  :: op == Leave -> away = !away
  :: op == Rise -> high = high | BIT(who)
  :: op == Mend ->   /* C3: up to its own clock, but at most half a round trip past the middle one */
     low = low & ~BIT(who);
     high = high | (BUG == ALLOWANCE_HAS_NO_BOUND && IN(who, ahead)) << who
  :: op == Restart || op == Reboot ->
     anchored = anchored & ~BIT(who); high = high & ~BIT(who); claims = claims & ~BIT(who);
     kept = kept & ~((op == Reboot) << who); kept_high = kept_high & kept;
     low = low & anchored; kept_low = kept_low & kept
  :: op == Inherit ->
     low = low | (!IN(who, anchored) && !(HEIR_RECALLS && IN(who, kept & ~kept_low))) << who;
     anchored = anchored | BIT(who);
     high = high | (IN(which, high) || (HEIR_RECALLS && IN(who, kept_high))) << who
  :: op == Begin ->
     all_were_wrong = all_were_wrong || (anchored == 0 && kept == 0 && ahead == 15 && !away);
     claims = claims | (BUG == FIRST_CLOCK_IS_CLAIMED && IN(who, ahead)) << who;
     anchored = anchored | BIT(who); began = 1;
     low = low | !IN(who, kept & ~kept_low) << who;
     high = high | (MIDDLE_IS_AHEAD || IN(who, kept_high)) << who
  :: op == Seal ->
     sealed_ahead = (IN(who, ahead) && (IN(who, high) || BUG == WALL_CLOCK_ALONE)) ||
       (!away && IN(CLIENT, ahead) && (IN(who, high) || BUG == CLIENT_PASSES_CEILING))
  fi;
  low = low & ~high;
  CHECK(ceiling_never_falls, (low & kept & ~kept_low) == 0 && (kept_high & anchored & ~high) == 0);
  kept = kept | anchored; kept_high = (kept_high & ~anchored) | high;
  kept_low = (kept_low & ~anchored) | low
}

#define INHERIT(r, p) :: IN(p, anchored) -> op = Inherit; who = r; which = p
#define STEPS(r) \
  :: op = Jump; who = r \
  :: op = Restart; who = r \
  :: op = Reboot; who = r \
  :: !IN(r, anchored) && (anchored == 0 || BUG == RESTART_BEGINS_AGAIN) && AGREED \
     && (!HAS_JUMPED(r) || BUG == RESTART_BEGINS_AGAIN) -> op = Begin; who = r \
  :: IN(r, claims) && MIDDLE_IS_AHEAD -> op = Rise; who = r \
  :: IN(r, anchored) -> op = Mend; who = r \
  :: IN(r, anchored) -> op = Seal; who = r \
  INHERIT(r, (r + 1) % 3) INHERIT(r, (r + 2) % 3)

active proctype group() {
end:
  do
  :: atomic {
       if
       :: op = Jump; who = CLIENT
       :: op = Leave
       STEPS(0) STEPS(1) STEPS(2)
       fi;
       d_step {
         begin_step(); apply();
         CHECK(future_not_sealed, !sealed_ahead || all_were_wrong);
         CHECK(goal_not_reached, !(GOAL == STARTS_AGAIN && began && anchored == 7));
         end_step()
       }
     }
  od
}
