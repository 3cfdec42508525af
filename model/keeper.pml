/* A cluster and a clone of its disks that share one tier (O9).
 *
 * Processes 0 and 1 are the original's nodes, and 2 and 3 the clone's. No rule can tell the two
 * clusters apart. The tier has one object, which both need until their retentions let it go.
 */

#include "notation.pml"

#define RESTART_GOES_ON 1        /* a run with no voucher joins the branch that it finds */
#define DELETES_BY_OWN_MANIFEST 2
#define RESTORES_THE_NEWEST 3
#define INHERITS_EVERYTHING 4

#define DELETES_AFTER_A_RESTART 1
#define BOTH_UPLOAD 2

#define BRANCHES 3
#define NONE BRANCHES
#define CLUSTER(p) ((p) / 2)
#define PEER(p) ((p) ^ 1)

byte running = 3;
byte branch[4] = { 0, 0, NONE, NONE };  /* of which each run is a keeper */
byte needs = 3;                         /* clusters whose retention keeps the object */

/* The tier. Sets of branches. */
byte begun = 1;                         /* how many */
byte opened = 1, given_up = 0;
byte has_manifest = 1, keeps = 1;
byte users[BRANCHES] = { 1, 0, 0 };     /* the clusters that have changed each branch */
byte trusted = 1;                       /* the first branch, and those that an operator confirmed */
bit  deleting, exists = 1, reached;

hidden byte O9_one_cluster_in_a_branch, O9_what_is_kept_exists, O9_no_restore_guesses;

#define UNPURGED (opened | given_up)
#define IS_KEEPER(p) (branch[p] != NONE && IN(branch[p], opened))
#define OTHERS_KEEP(b) (((opened | (given_up & (keeps | ~has_manifest))) & ~BIT(b)) != 0)
#define INHERITED ((keeps & has_manifest & UNPURGED) != 0 || BUG == INHERITS_EVERYTHING)

mtype = { Start, Stop, Join, Begin, Inherit, Expire, Narrow, Decide, Delete, Confirm, Purge };

inline join(b) {
  branch[who] = b;
  users[b] = users[b] | BIT(CLUSTER(who));
  CHECK(O9_one_cluster_in_a_branch, users[b] != 3)
}

inline apply() {
  if
  :: op == Start -> running = running | BIT(who)
  :: op == Stop -> running = running & ~BIT(who); branch[who] = NONE
  :: op == Join -> join(branch[PEER(who)])
  :: op == Begin && BUG == RESTART_GOES_ON -> join(0)
  :: op == Begin && BUG != RESTART_GOES_ON ->
     opened = opened | BIT(begun);
     join(begun);
     begun++
  :: op == Inherit ->
     keeps = keeps | (INHERITED -> BIT(branch[who]) : 0);
     has_manifest = has_manifest | BIT(branch[who])
  :: op == Expire -> needs = needs & ~BIT(CLUSTER(who))
  :: op == Narrow -> keeps = keeps & ~BIT(branch[who])
  :: op == Decide -> deleting = 1; reached = GOAL == DELETES_AFTER_A_RESTART && branch[who] > 0
  :: op == Delete -> deleting = 0; exists = 0
  :: op == Confirm ->
     given_up = given_up | (opened & ~BIT(which)); opened = BIT(which); trusted = trusted | opened
  :: op == Purge -> given_up = given_up & ~BIT(which)
  fi;
  CHECK(O9_what_is_kept_exists, exists || (keeps & has_manifest & UNPURGED) == 0);
  /* With no branch named, a restore takes the only open one. */
  x = (BUG == RESTORES_THE_NEWEST && IN(begun - 1, opened) -> BIT(begun - 1) : opened);
  CHECK(O9_no_restore_guesses, (x & (x - 1)) != 0 || (x & ~trusted) == 0);
  reached = reached || (GOAL == BOTH_UPLOAD && IS_KEEPER(0) && IS_KEEPER(2));
  CHECK(goal_not_reached, !reached)
}

#define HAS_MANIFEST(p) (IS_KEEPER(p) && IN(branch[p], has_manifest))

/* A run may begin a branch even beside a keeper, since it may not hear that keeper. */
#define PROCESS(p) \
  :: !IN(p, running) -> op = Start; who = p \
  :: IN(p, running) -> op = Stop; who = p \
  :: IN(p, running) && IS_KEEPER(PEER(p)) && (!IS_KEEPER(p) || branch[p] < branch[PEER(p)]) -> \
     op = Join; who = p \
  :: IN(p, running) && !IS_KEEPER(p) && begun < BRANCHES -> op = Begin; who = p \
  :: IS_KEEPER(p) && !IN(branch[p], has_manifest) -> op = Inherit; who = p \
  :: IN(p, running) && IN(CLUSTER(p), needs) -> op = Expire; who = p \
  :: HAS_MANIFEST(p) && IN(branch[p], keeps) && !IN(CLUSTER(p), needs) -> op = Narrow; who = p \
  :: HAS_MANIFEST(p) && !IN(branch[p], keeps) && exists && !deleting && \
     (!OTHERS_KEEP(branch[p]) || BUG == DELETES_BY_OWN_MANIFEST) -> op = Decide; who = p

/* A branch is purged only once an open one has a cut, and so a manifest. */
#define BRANCH(b) \
  :: IN(b, opened) && opened != BIT(b) -> op = Confirm; which = b \
  :: IN(b, given_up) && (opened & has_manifest) != 0 -> op = Purge; which = b

active proctype clusters() {
end:
  do
  :: atomic {
       if
       PROCESS(0) PROCESS(1) PROCESS(2) PROCESS(3)
       BRANCH(0) BRANCH(1) BRANCH(2)
       :: deleting -> op = Delete
       fi;
       d_step { begin_step(); apply(); end_step() }
     }
  od
}
