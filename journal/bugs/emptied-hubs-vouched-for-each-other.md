# Two emptied hubs passed for the whole fleet

**Symptom.** Found by reading, and confirmed by a test. Two hubs lost their disks while the third was down. They met each other, and then listed only the
devices that had reconnected, with no error. An audit would have been signed on the same word.

**Cause.** [A lone hub doubts itself](lone-hub-listed-an-empty-fleet.md) until it has met another, and any other would do.

**What let it in.** Tests emptied one hub or all of them, and never two of three with the last away.

**Fix.** A home that starts with no logs is marked, across restarts too, until it has pulled from an unmarked hub or from every listed one
(`TestEmptiedHubsDoNotVouchForEachOther`). Waiting for every hub at every start would have covered old disks too, but then one dead hub
would stop the listings after any restart of the others.

**Beside it.** `hubs replace` of the only running hub by one at another address copied nothing, as the new one refuses the unlisted old one. That change
is now refused (`TestTheLastRunningHubStaysUntilAnotherHasItsLogs`).

**Left.** Two hubs that are both restored from backups cannot know it while the third is down. Hubs need no backups, and the manual says so.
