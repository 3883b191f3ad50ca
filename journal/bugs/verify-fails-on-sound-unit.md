# `verify` failed on a sound unit

**Found by** a model's [last outside check of 0.3.1](../outside-check.md#release-031).

**Symptom.** After work by turns on nested units, and a kill, `verify` named a unit on one device. Both had the same files.

**Cause.** A change inside a nested unit has the outer one's stamp, and makes the inner one forget its sum. A replay can show the inner one's last state after that change, and so take its old sum for true.

**Fix.** `verify` compares only outermost units, whose seals cover all their files. The gate already did so.

**Test.** `TestAUnitInsideAnotherIsVerifiedByTheOuterSeal`.
