# History let a version go before its successor was on disk

**Symptom.** A refilling device listed the folder without a synced file. It took a simulator with six times the saves by rename to show it (seed 23667
of that variant). A peer offered a version, thinned it from history while its successor was uncommitted, and so could send only its header. The
refilling device had then asked everyone, and gave the file up.

Reading on showed a worse case, which no run had met. A full disk keeps next to no history, so it could free a synced file's chunks while the change that
replaced it was still in the page cache. A power cut would then have left that device with neither.

**Cause.** Thinning asked whether a version was replaced, and not whether durably so.

**What let it in.** History normally keeps a file's newest few versions for days, and a commit takes milliseconds.

**Fix.** A version stays until one of its successors is durable (`TestHistoryKeepsAVersionUntilItsSuccessorIsDurable`,
`TestFullDiskFreesADeletedFileOnlyOnceTheDeletionIsDurable`). A device also waits for whatever is on its way before it gives a file up, which has no test of its own.

Our first fix exempted full disks, so that a deletion would still free space at once, and that left the worse case in. It also kept 5,970 of 6,000 saves made in
one burst, since nothing looked again at what had been spared. Now the next commit counts the spared versions as newly replaced, which mends both.

**Left.** A version that is replaced by way of a peer's bare header has no successor here to wait for. After a power cut at that instant, the device depends on the peer that sent it.
