# A rename was undone in the round of a return

This page is as of 0.2.1. [Local links](../local-links.md#the-checks) removed its likeliest cause.

**Found by** one run of `TestPromisesHoldFromOutside`, at ca78bca. In round 3, the device that had just joined again renamed a file of the kind that is both renamed and linked. The audit found the rename undone. The test keeps no record.

**Cause.** Not confirmed. 27 more runs did not repeat it. Nor did 12 with every blind change aimed at that kind of file, but those made all their first links in round 1.

The likeliest is [a link made apart](link-apart-undoes-rename.md), for which the judge has no excuse. A file got its first link in round 3 in 4 of 17 plain records, and that round cuts the devices apart soon after the return.
Random appends, renames and links on two devices of `rules/folder` broke the judge's rule in 47 of 5,668 short histories. All began with a file of one name, and the 13 shortest were all that bug.

It failed once more in CI, shortly after e273fd1b, in the same round and with the same kind of file. 70 runs of `lockbox-lab outside` with that seed and those events, 14 at a time, then all passed.
So it takes about one run in a hundred, and there is still no record of one.

**Wrong guess.** That the returning device showed a name from before it had caught up. In the records that were searched, it never used a name that had been gone for 1.5 s.

**Fix.** None. The judge is unchanged, since it is right to call that a fault.
