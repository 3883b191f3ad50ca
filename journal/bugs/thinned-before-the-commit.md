# History let a version go before its successor was on disk

**Symptom.** A refilling device listed the folder without a synced file. It took a simulator with six times the saves by rename to show it (seed 23667
of that variant). A peer offered a version, thinned it from history while its successor was uncommitted, and so could send only its header. The
refilling device had then asked everyone, and gave the file up.

A full disk keeps next to no history, so it gave up a synced file while the change that replaced it was still in the page cache. We first took that for a loss
at a power cut. It was not: no pack or segment is deleted before a commit of both lanes.

**Cause.** Thinning asked whether a version was replaced, and not whether durably so.

**What let it in.** History normally keeps a file's newest few versions for days, and a commit takes milliseconds.

**Fix.** A version stays until one of its successors is durable (`TestHistoryKeepsAVersionUntilItsSuccessorIsDurable`,
`TestFullDiskFreesADeletedFileOnlyOnceTheDeletionIsDurable`). A device also waits for whatever is on its way before it gives a file up.

Our first fix exempted full disks, so that a deletion would still free space at once. It also kept 5,970 of 6,000 saves made in
one burst, since nothing looked again at what had been spared. Now the next commit counts the spared versions as newly replaced, so full disks need no exemption.

**Left.** A version that is replaced by way of a peer's bare header is not linked to its successor, and may be thinned at once. A power cut loses nothing by that, for
the same reason. A refilling peer was misled, which has [a page of its own](witness-offered-neither.md).
