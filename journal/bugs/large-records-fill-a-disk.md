# Large records fill a disk

**How it showed.** In a trial of large pictures, 150 sensors sent 750 MB in records of 1 MiB. The three nodes of their group wrote 57 GB.

**Cause.** Each slice of a block repeats the picture before it, so that a picture reads one slice. Its size went by the number of sensors, but it also ended at 4 MiB of values.
So each 4 MiB was stored beside 150 MB, and that ended the block too.

**Fix.** If the picture has over 4 MiB of values, a slice takes about as many bytes of its own. A block is four times the picture, up to the 256 MB that many sensors already got.

**Test.** `TakeLittleMoreRoomInBlocksThanTheyHave`.

**Cost.** A group whose picture passes 2.5 MB has larger blocks and a longer log. The format is the same, but such a group cuts other blocks than the last release does,
so during an upgrade a damaged file may be mended by copying a whole base.
