# A replica crashed in a forced recovery

**Who found it.** `sim --lost-site`, in 4 of its first 75 seeds.

**How it showed.** A node died of a bad allocation or a segmentation fault, as it copied a config for a writer.

**Cause.** A forced term takes back a commit that a replica was still catching up with (I4). A stand-in then knows of none. It took that for news, and sent its writers a config that was gone.

**Fix.** It tells no config while it has none.

**Cost.** None.

**Tests.** `sim --lost-site`.
