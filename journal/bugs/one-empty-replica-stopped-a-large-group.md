# One empty replica stopped a group whose picture was large

**How it showed.** In an independent test of the limits, a group's latest records had 530 MB, and one node came back with an empty disk. Its two peers then answered nothing, for good.

**Cause.** For each ask, a peer copied, encoded and checksummed its whole base on its live thread. The newcomer asked every 100 ms and gave up after a second, so every offer came too late. Behind that, a base of over 512 MiB was refused.

**Fix.** A job makes the offer, once for each base, and it is kept until nobody has asked for 10 s. Meanwhile the asker is told to wait, for a time that grows with the base. The newcomer decodes and adopts in jobs too. The base stays pinned while its chunks are being fetched, and afterwards for a time that grows with its size. Only a copy that gets on extends the pin, so no peer can stop the retention. Expiry now counts the picture's bytes when it decides whether saving the base again is worth it.

A download, a fetch of batches and a backup's call no longer ask again while bytes are arriving from their source.

**What is left.** The group now goes on throughout, and the newcomer usually joins in 15 to 28 s, on an unoptimised build and a busy machine. In about half the runs it took over 45 s. A trace showed why: the peers' horizons differed by 3 s, and the newcomer had copied the later one. It then fetches the other's span before it votes, and for that both write a block, each of which repeats the picture. Copying first from the peer with the longer history would spare that.

**Wrong guess.** That the pin, then 20 ns for each byte, had run out in those runs. It is longer now all the same, since adopting took nearly that long.

**Cost.** While a peer copies a base, expiry and rewriting wait for up to 100 s for each gigabyte of it.

**Test.** `LargeBase.IsMadeReadyOffTheLiveThreadAndOnlyOnce`.
