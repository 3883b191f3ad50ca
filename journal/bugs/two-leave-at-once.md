# Two holders left at once, and nobody had the file

**Found by** the testers of disks and of membership, each by itself.

**Symptom.** Both `leave` commands succeeded with no warning. The member that stayed was a cache without the file.

**Cause.** Each went by the other's last report.

**Fix.** A device that leaves first tells its peers that it holds nothing, then pings them, and counts a member in reach only once that has answered. Of two that count on each other, at least one sees the other's empty report. It then vouches again, and retries after a random pause.

Only what is told is masked. Really disowning the copies, as a cache does, would have had to be undone in every part that asks what is here. The cache's question was not used either: it reads back each byte, 2,048 versions at a time. No message is new, so 0.2.0 answers as it should.

**Not covered.** Holders that are out of reach were [seen to later](two-leave-unwarned-on-an-offline-holder.md). A device of 0.2.0 that leaves asks nobody.

**Cost.** One round trip, and up to 2 s for each collision.

**Test.** `TestTheLastTwoHoldersCannotBothLeave`, `TestLeaveWaitsForNobodyThatItDoesNotCountOn`.
