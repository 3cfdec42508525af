/* Notation that all the models use. Sets of replicas, terms and records are bit masks. */

#ifndef BUG
#define BUG 0     /* a planted bug, by the name that its model gives it */
#endif
#ifndef GOAL
#define GOAL 0    /* a state that must be reachable; reaching it fails goal_not_reached */
#endif

#define BIT(r) (1 << (r))
#define IN(r, set) (((set) >> (r)) & 1)
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* Each check has its own name, so that a failure says which promise broke. */
#define CHECK(name, condition) name = (condition); assert(name)
hidden byte goal_not_reached;

/* A model first chooses a step, by setting these, and then applies it in one go. */
mtype op;
byte who, which, arg, set;
inline begin_step() { printm(op); printf(" who=%d which=%d set=%d arg=%d\n", who, which, set, arg) }
inline end_step() { op = 0; who = 0; which = 0; set = 0; arg = 0 }

/* Hidden variables become C globals, which the verifier's own locals would shadow. */
#define i scratch_i
#define j scratch_j
#define r scratch_r
#define s scratch_s
#define t scratch_t
#define e scratch_e
#define f scratch_f
#define n scratch_n
#define x scratch_x
#define ok scratch_ok
#define at scratch_at
hidden byte i, j, r, s, t, e, f, n, x, ok, at;
