# A reload threw away unread samples

## How it showed

An independent test of Sampled Values changed `interface` between two networks that carried the same streams. A few milliseconds of each stream were in neither log, and after a pause nearly 2 s.

## The cause

`Bus::listen_to` took a ring away unread, and attached the new ring only afterwards.

## The fix

New rings are attached first. Then everything is read up to 20 ms past that moment, under the old settings, and only then does the file apply. A stop waits in the same way for the block that the kernel has yet to hand over. A reload takes 20 ms longer.

## The test

`test_a_reload_reads_the_interface_that_it_leaves`.

## What was tried, and what is left

Two simpler ways were rejected on paper. Draining the ring under the feed's lock would silence a gateway that is 4 s behind. Reading the old ring beside the new would let the new one's samples seal past the old one's.
