# History listed a version ahead of one that had replaced it

**Symptom.** Seed 4100035702 of the simulator, on 62e6665c. A plain `restore` could have chosen the older of the two.

**Cause.** History goes by arrival, so a version is taken to be as new as any that arrived before it. One that a checkpoint brings goes by its date. Here an old version arrived just after the device's own edit, and so seemed a day newer than it was.
Its descendant came by a checkpoint, and the two headers between them were forgotten.

**Fix.** A replaced version goes before each one that came out of turn after it, and is dated later than it and all that it is known to replace. With right clocks that puts every ancestor first.
The seed's schedule is unchanged up to the check.

**Tests.** `TestLateVersionIsNewerThanWhatItReplacedByWayOfForgottenOnes`. `TestABackdatedVersionMakesNoLateOneSeemNew` guards against the option below.

**Not taken.** Going by a version's own date alone lets a backdated one drag the good version that it replaced behind older history, which an undo would then bring back.
