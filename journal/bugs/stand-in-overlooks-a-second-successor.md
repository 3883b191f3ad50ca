# A small save was never called deposited

**Found by** the simulator, in seed 26328002664 of `tight-late` at 0.4.0.

**Symptom.** A save of 200 bytes was in the depot, and was not called deposited while a large file crossed in parts.

**Cause.** It followed an old version that two saves had replaced apart. One had reached a member, and the other waited behind the large file. The stand-in looked only at the first successor that this device had met, which was the one that waited.

**Fix.** It looks at every successor.

**Test.** `TestASaveIsDepositedBehindAVersionThatItsSecondSuccessorHasRetired`.
