# A long offboarding list was lost from the admin's home

**Found by** a model testing 0.4.0.

**Symptom.** `admin offboard --from` with 132,000 rows reported them all saved. Two thirds were gone at the next command, and one of those people founded a circle.

**Cause.** The notices were saved as one CBOR array. The library reads no more than 131,072 elements unless it is told to, and the register took that error for damage.

**Fix.** A file has 65,536 notices at most, and a longer one of 0.4.0's is read whole. An undamaged file that cannot be decoded is an error.

The same bound lay on every message of the hubs' protocol. Those that are not paged could pass it: the closed circles, a list's removals, and the circles of one device or out of step. So could a hub's `seats`. All are now read with a bound that only a full frame reaches. A notice is parsed before it is stored, and the other files of hubs and admins hold one record, or one for each hub.

**Tests.** `TestAVeryLongBatchIsReadBack`, `TestAnUndamagedFileThatCannotBeDecodedIsNotPassedOver` and `TestAMessageWithAnEntryForEachOfAFleetIsDecoded`.
