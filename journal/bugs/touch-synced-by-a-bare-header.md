# A change of mode was called synced by a bare header

Found by the simulator, in seed 8151001283. Release 0.3.1 fails it too.

**Symptom.** A cache changed the mode of a file that it lacked. A second member struck that change, and a third got it from there as a bare header, which waited. The receipt named the third as a holder.

**Cause.** While no member is known to have the bytes of a move or touch, its header counts as a copy unless it is reported as blocked. A bare header does not say that it is a touch, so it never was.

**Fix.** A bare header that waits is reported as blocked.

**Test.** `TestAChangeOfModeIsNotSyncedByABareHeaderThatWaits`.
