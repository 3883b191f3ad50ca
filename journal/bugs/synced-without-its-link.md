# A save was called synced on the strength of a successor that did not name it

**Symptom.** The simulator opened a holder's disk at the moment of an acknowledgement, and found neither the save
nor anything that replaced it. About 3 schedules in 10,000 did this.

**Cause.** A save counts as safe as its successor. In a chain where B replaces A and C replaces B, the peer held C
alone. Only B's header says that A is replaced, so losing the author could have brought A back beside C.

**What let it in.** The rule is sound along one line, where a later version replaces all before it, and was applied
across lines too.

**Fix and test.** A version that names other lines must reach the level itself. The simulator's check of holders'
disks holds it.

**The same fault in `sync`.** One schedule in 260,000 then showed `lockbox sync` returning while such a header had one copy. It, and the count of unsynced changes, had kept the old rule. They now wait for every version that a peer must hold. `TestBarrierWaitsForTheHeaderThatLinksASuccessor` holds it.
