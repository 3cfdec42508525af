# A mender read back its own write

One seed in some tens of thousands broke O1: a node evicted a file whose object no other host had read. The object was sound, so nothing was lost.
But a host that reads its own write may be reading its own cache of a shared folder, and O1 exists for that case.

We first guessed that the simulated bucket had ignored a condition, and so misled the checker. No simulated run has that fault. A trace of the bucket's calls showed this instead:

1. Host 2 uploaded the file, the bucket garbled it, and host 2 listed it in the manifest.
2. Host 1 had an older manifest, so it uploaded the file too. It found the damage, and wrote the object again.
3. Host 1 then saw host 2's listing, read the object back, and gave it a receipt as "another host".

Listings and receipts named a key, and a key can be written more than once. A slow mender that lands on top of another's mending and receipt is of the same kind.
So is an object that vanishes and is made again under an old listing. The checker hid most of these, since it excused every object that it had harmed itself.

| Option | Why not |
|---|---|
| The mender takes over the listing | It may die first, or the first uploader may list the file later. |
| The mender removes the receipt after its write too | It may die in between. |
| Each uploader reads its own upload before it lists it | That is one more read of everything, and it does nothing about the slow mender. |
| A mended object gets a new key | Every read would have to find out which key is the good one. |

Each write now ends with an id of its own, and the listing and the receipt name it. A reader that finds another id gives no receipt, and lists what it has read for another host to confirm.
A replica evicts a file only if the object that it has just read has its receipt's id. So the last writer keeps its copy until a second host has seen that very write.

It costs 18 bytes an object, and saves one request for each eviction. `model/receipt.pml` holds in 18,835 states, and fails if either comparison is left out. The checker no longer excuses harmed objects.
