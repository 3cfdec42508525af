# A held span without its late view

Open, untraced, and a [known issue](../../docs/known-issues.md). CI's audit with seed 6, without `start_group_with_one_wrong_time`, failed so once at fa6f6ec0. Four more runs of it kept every promise.

Two replicas of group 10 refused a picture with late records at second 758.17: "the late records up to 830.00 are past the retention". A hold from 769.98 covered 758.07 to 758.48, and was added as that span was about to expire.
The retention went from 12 s to 12 h at 787, back at 823, and to 12 h again at 852. A site was lost at 816. So 830 is the horizon of a replica that was running at 842.

Only a merge sets `late.incomplete`, and it leaves out what the peer has with its late view. We could not see how one span reached from the hold to that horizon. Early votes and take-backs are new, and cause more merges, so they are the first suspects.
The run's folder was lost, since pytest keeps only its last three. Copy a failed audit's folder at once.
