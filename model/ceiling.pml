/* The ceiling on a group's clocks (C1, C2). A clock is right or far ahead, and any may change at
 * any time, a client's too. No jump lasts long enough to be followed (C3). A client may be away.
 * A node that restarts recalls its ceiling, and one that reboots does not. A start hears all three.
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

#define STARTS_AGAIN 1

mtype = { Jump, Leave, Rise, Restart, Reboot, Inherit, Begin, Seal };

#define CLIENT 3

byte ahead;                 /* the set of wrong clocks */
byte anchored = 7, high;    /* the replicas that have a ceiling, and those whose ceiling is ahead */
byte kept = 7, kept_high;   /* the same, of the ceilings that are stored in this boot */
bit  all_were_wrong;        /* at a start after all have rebooted, which nothing can tell from a long outage */
byte claims;                /* with the bug, those whose own clocks were ahead as they began */
bit  away, began, sealed_ahead;

hidden byte future_not_sealed;

#define NODES (ahead & 7)
#define MIDDLE_IS_AHEAD (NODES == 3 || NODES >= 5)
#define WITNESSED \
  ((away && BUG == NO_CLIENT_IS_CONSENT) || (!away && IN(CLIENT, ahead)) || BUG == CLIENT_IS_NOT_HEARD)
#define RECALLS(r) \
  (BUG != NOTHING_IS_RECALLED && (BUG == ONLY_ITS_OWN_RECALLED -> IN(r, kept) : kept != 0))
#define HAS_JUMPED(r) (MIDDLE_IS_AHEAD && RECALLS(r) && kept_high == 0)
#define AGREED \
  (!MIDDLE_IS_AHEAD || ((NODES == 7 || BUG == MIDDLE_CLOCK_PREVAILS) \
                        && WITNESSED))

inline apply() {
  if
  :: op == Jump -> ahead = ahead ^ BIT(who)
  :: op == Leave -> away = !away
  :: op == Rise -> high = high | BIT(who)
  :: op == Restart || op == Reboot ->
     anchored = anchored & ~BIT(who); high = high & ~BIT(who); claims = claims & ~BIT(who);
     kept = kept & ~((op == Reboot) << who); kept_high = kept_high & kept
  :: op == Inherit -> anchored = anchored | BIT(who); high = high | IN(which, high) << who
  :: op == Begin ->
     all_were_wrong = all_were_wrong || (anchored == 0 && kept == 0 && ahead == 15 && !away);
     claims = claims | (BUG == FIRST_CLOCK_IS_CLAIMED && IN(who, ahead)) << who;
     anchored = anchored | BIT(who); began = 1;
     high = high | (MIDDLE_IS_AHEAD || IN(who, kept_high)) << who
  :: op == Seal -> sealed_ahead = IN(who, ahead) && (IN(who, high) || BUG == WALL_CLOCK_ALONE)
  fi;
  kept = kept | anchored; kept_high = (kept_high & ~anchored) | high
}

#define INHERIT(r, p) :: IN(p, anchored) -> op = Inherit; who = r; which = p
#define STEPS(r) \
  :: op = Jump; who = r \
  :: op = Restart; who = r \
  :: op = Reboot; who = r \
  :: !IN(r, anchored) && (anchored == 0 || BUG == RESTART_BEGINS_AGAIN) && AGREED \
     && (!HAS_JUMPED(r) || BUG == RESTART_BEGINS_AGAIN) -> op = Begin; who = r \
  :: IN(r, claims) && MIDDLE_IS_AHEAD -> op = Rise; who = r \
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
