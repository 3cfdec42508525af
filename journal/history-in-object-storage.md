# History in object storage

## The problem

Three copies of ten days of Tidewater took 1.7 PB of node disks. Replacing a node copied all of its history, and a backup ran slower than Tidewater is written.
[The manual](../docs/tier.md) says what was built. This says why.

## One object for each file, found by name

The plan was packs of many blocks, from which every replica would answer by span, with digests compared at the ends. Only the option in the last row was built, so the others have no measurements.

| Option | Against it |
|---|---|
| Packs, and one tree in the tier beside each replica's own | Every query would have to cut its sources where the two trees meet, index totals included. A year is 30 million blocks a group, so finding a block's pack needs a directory in the tier, and one more request in turn. A hold pins a whole pack. |
| The same, with each replica splicing the tier's tree into its own | A replica that cuts elsewhere rewrites a block and its indexes at every manifest. It also deletes its own bytes on the strength of a comparison with other bytes, and that comparison must cover all that digests omit. |
| **Each file is one object with the same bytes** | More requests. Replicas that cut differently store a span twice. |

A block is about 5 MB, which is a fair size for an object. Its key follows from its `FileRef`, so the base, the indexes and every query are unchanged.
Eviction cannot lose information: a replica deletes only bytes that it has just read back. If one replica writes a wrong block with right checksums, the others' have other names, and are uploaded too.

The cost is two writes a block, with its receipt. At 100 to 150 blocks a second and $5 a million, that is $90 to $130 a day for Tidewater, whatever the retention.
Runs are no longer in the tier than on a node, so the tier compresses no better. Longer runs should come from the block writer, on every replica alike.

Replicas whose bases once differed used to cut differently for ever. With a tier, a block ends at the roundest instant between a third of a block and a whole one.
A window of a half to a whole does not always converge: a replica can stay on the odd multiples of a step. Indexes may still be grouped differently, and are then stored twice.

## Receipts, and not a list in the manifest

A replica that starts must find out which of its files are in the tier. From manifests that is a day of them for a day of local retention. With a receipt beside each object, and an index
uploaded only after its children, it is one request for each root.

A receipt may be days old when the file is evicted, so each replica reads the object again first. That makes four reads of each block, about 20 MB/s a group.

## What may be deleted

The deleter could have gone by its own base. But replicas keep different spans, as after a retention is lengthened while one is away, and a span that one alone keeps may be only in the tier.
So each publishes a claim, and nothing goes until all have let it go. The rules of retention then bind the tier with no rule of their own.

The seven days were first planned as a list of former rules in each manifest. Keeping the last cut does the same, since its snapshots claim everything from their horizon on, and it gives something to restore.
It costs a week more of storage after any dropped hold.

## Cuts

A base cannot be cut back, and under load it trails the frontier by 2 s. Snapshots that groups took at their own times would seldom share an instant, and uploading the whole log would
double the traffic. So each group takes one in the turn in which its late frontier passes a multiple of 10 s, before its base can. The snapshots are about a quarter of the bytes uploaded.

## Keeping the tier off the live path

A job runs first on its ordinary lane with the tier shut out. If it wanted an absent file, it runs again on a lane of the tier. The reading code did not have to learn which errors mean what,
and the part of a job that is repeated is small, since the oldest files come first. A dataset with no tier pays a null test for each turn and each query.

## What the simulator found

- A block that expired before it was uploaded held up its index for ever. The cuts then stopped, so the manifest never let the span go. A receipt now says which spans it vouches for.
- A replica could see a receipt, and then evict after another had mended the object, which no other host had yet read. It now looks for the receipt again after reading.
- A hold brought a span back from a disk that had gone back to an old copy, after the tier had let that span go. Every later snapshot needed it, and was refused. A snapshot now leaves such a span out.
- Only the first chunk of a copy carried the file's place in the tier.

A group learns its life from the directory's polls, which a group under restore does not get. So the life that names its folder travels in its settings.

## Figures

[Sizing](../docs/sizing.md#with-a-tier) has them. Twenty groups into MinIO and a hundred into a folder were not run.
