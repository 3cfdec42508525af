# Model checking the group protocol

## The problem

The first Spin model had three replicas, and its largest finished searches had two terms. It left out
roster changes, the clock stream, proposers and acks worked out by the gateway. Those rested on argument.
It could not simply grow: two terms with one crash and two streams already passed 44 million states.

## One model or several

We kept that model for views and reads, and added the gateway's acks to it. Roster changes and the clock
stream got smaller models with no members and no views. There, any majority that accepts a config
commits it, and any majority of rows delivers. That allows everything that any series of views could
do, and spends no state on choosing members. With the data left out too, and a check that each committed
config descends from all earlier ones, three terms and a crash take 0.8 million states on three replicas.
The third term is what mattered: both holes below need it.
With the data in, that size ran out of 8 GB at 89 million states. Clearing variables that no later step
reads brought it to 75 million, and it finishes.

## A lost promise behind a counted report

This came from a search that we expected to pass. It needs no roster change, and one lost disk.

1. A reports to term 2, as a verified replica. Then it loses its disk, and with it the promise.
2. Term 1 names A's new incarnation. All three report. It commits on A and B, and saves records.
3. The delayed Wedge of term 2 reaches C, which never accepted term 1. With A's old report that is a
   verified majority. Term 2 is built on the config before term 1, and C accepts it.
4. Term 2 cannot commit, since it names A's old incarnation. We had thought that this made it harmless.
   But term 3 hears from B and C, takes term 2 as its base, and drops what term 1 saved.

We weighed three fixes, and modelled only the last.

- Reports could carry the incarnations that their sender has seen, so that a proposer can drop a stale
  report. Incarnations are random, so they would first need an order.
- A Wedge could name the promise that it expects each replica to hold. Each term would then need a
  fresh round of Hellos.
- The proposer promises its own term before any Wedge leaves, counts its own report, and gives the term up if it restarts.
  A lower term that names the new A needs reports from both other replicas, and the proposer refuses.
  If the proposer was A, the term died with it. This costs no message, so we chose it.

The proposer's refusal helps only if the lower term needs its report. So it must be in every roster of its
base: under a joint config, only the two replicas that stay may propose. Every joint majority has one
of them. The planted bugs `PROPOSER_PROMISES_LATE` and `PROPOSER_OUTSIDE_ROSTER` keep both counterexamples.
The search shows that a newcomer must not propose. That the leaver must not is argument: its
counterexample needs five terms.

## An old roster that comes back

We saw this one while writing the roster model, and the search confirmed it. D replaces C. The joint config
commits on A, C and D, and the new roster on A and D, while B lags on the old config. C is wiped, which
is no fault. Then A loses its disk. A, B and C are now the whole old roster, none remembers the change,
and T3 lets a whole roster vote. They commit a config without the records saved on A and D.

Delaying the wipe is not enough, since C's disk may die by itself once it is outside the group. So the term that
drops the old roster waits until both staying replicas have accepted the joint config. If C is dead, they
had to anyway. The planted bug is `LEAVE_BEFORE_STAYERS`.

## Acks at the gateway

The modelled gateway checks only its own stream's marks, so it acks in some states where no replica
could (`GATEWAY_ACKS_FIRST`). Every check still holds. Two things are needed. Rows must come from senders
that know their term to be committed, or an ack can pass a closed stream's end. And rows must be kept by
epoch: with the highest count from each replica, a row from before a lost disk acks a batch that
a member no longer holds.

One planted bug was not caught, and we removed it: a gateway that acks once any majority of an epoch's members
has the batch. At the sizes tried it loses nothing. It breaks only the wording of P1, "every member", which the
model takes as the definition of an ack and so does not check by itself.

## A leaver that is still verified

R2 came from a seed, and had only a story. Its model starts after two replacements, with each replica in any state that those allow. We
wrote the rule as the code had it, expecting a pass: what a leaver remembers counts "while no reporter is verified". Spin broke it in
50,000 states. The story had *killed* C during its replacement, so C came back unverified. If C is only cut off, it is still verified in
the first roster. A is then put back from an old backup, B has left and is empty, and C's word overrides B's: the three fork the group. A
new story forked the released code in 20 seeds of 20. A million seeds had not, since no cut lasts through two replacements.

The exception exists for a group that an operator told to trust its disks, whose terms may be lower than a leaver remembers. Such a group has a
verified *majority*, which a former roster never has, so that is now the rule (`ONE_VERIFIED_SUFFICES` keeps the old one). Two competing
terms on five replicas did not finish in 2 GB, and the model has one.

## The majority frontier

D8 holds with a view, a crash or two terms. Two rows from different terms lose a batch, once one of their disks is lost (`ANY_TWO_MIXES_TERMS`).
Dropping the condition that the term is committed broke nothing with two terms and no crash: two rows of a term show that a majority has
accepted it. We kept the condition, and have no planted bug for it.

## The clock stream

The searches found nothing wrong. They show that the counter must be synced, must count toward the bound, must not be
published after a wedge, and must start from zero at the bound with each opening.
