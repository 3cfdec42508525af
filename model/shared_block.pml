/* One span of three replicas' logs, and blocks of it that they fetch from each other.
 *
 * A block's name is its checksum, so a fetch gives that very block or nothing. One machine is bad:
 * any block that it makes may be spoilt, and any check of its own may come out either way. A
 * replica that has missed a machine's word can only free less, so all are taken to hear every word.
 */

#include "notation.pml"

#define TRUSTS_ONE_MACHINE    1
#define COUNTS_ANY_NAME       2
#define VOUCHES_FOR_A_FETCH   3
#define FREES_BEFORE_THE_SYNC 4

#define ONE_REWRITES 1

#define BAD 0
#define NONE 0
#define SOUND 1
#define SPOILT 2

mtype = { Rewrite, Fetch, Sync, Compare, Free, Restart };

bit  has_log[3] = 1;
byte block[3];
bit  is_own[3], is_synced[3];
byte found_equal[3];   /* by name: the machines that have said so */
byte rewriters;

#define TWO(set) ((set) != 0 && ((set) & ((set) - 1)) != 0)
#define IS_SAFE(p) (has_log[p] || (block[p] == SOUND && is_synced[p]))

hidden byte P2_good_machines_keep_the_span;

inline say_equal() { found_equal[block[who]] = found_equal[block[who]] | BIT(who) }

inline apply() {
  if
  :: op == Rewrite ->
     block[who] = (who == BAD && arg -> SPOILT : SOUND);
     is_own[who] = 1; is_synced[who] = 0; rewriters = rewriters | BIT(who); say_equal()
  :: op == Fetch ->
     block[who] = block[which]; is_own[who] = 0; is_synced[who] = 0;
     if :: BUG == VOUCHES_FOR_A_FETCH -> say_equal() :: else fi
  :: op == Sync -> is_synced[who] = 1
  :: op == Compare && (who == BAD -> arg : block[who] == SOUND) -> say_equal()
  :: op == Free && (is_synced[who] || BUG == FREES_BEFORE_THE_SYNC) ->
     x = found_equal[block[who]];
     if :: BUG == COUNTS_ANY_NAME -> x = found_equal[SOUND] | found_equal[SPOILT] :: else fi;
     if :: is_own[who] || TWO(x) || (BUG == TRUSTS_ONE_MACHINE && x != 0) -> has_log[who] = 0 :: else fi
  :: op == Restart ->
     is_own[who] = 0;
     if :: !is_synced[who] -> block[who] = NONE :: else fi
  :: else
  fi;
  CHECK(P2_good_machines_keep_the_span, IS_SAFE(1) && IS_SAFE(2));
  CHECK(goal_not_reached,
        !(GOAL == ONE_REWRITES && !TWO(rewriters) && !has_log[0] && !has_log[1] && !has_log[2]))
}

#define REPLICA_STEPS(p) \
  :: has_log[p] -> op = Rewrite; who = p; select(arg : 0 .. 1) \
  :: has_log[p] -> op = Fetch; who = p; select(which : 0 .. 2) \
  :: block[p] != NONE -> op = Sync; who = p \
  :: has_log[p] && block[p] != NONE -> op = Compare; who = p; select(arg : 0 .. 1) \
  :: has_log[p] && block[p] != NONE -> op = Free; who = p \
  :: has_log[p] -> op = Restart; who = p

active proctype group() {
end:
  do
  :: atomic {
       if
       REPLICA_STEPS(0) REPLICA_STEPS(1) REPLICA_STEPS(2)
       fi;
       d_step { begin_step(); apply(); end_step() }
     }
  od
}
