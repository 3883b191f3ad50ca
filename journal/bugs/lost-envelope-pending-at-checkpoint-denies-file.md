# A device denied lost files that a checkpoint had listed as pending

**Found by** the tester of the record of clients' requests. 0.2.0 has it too, and [an earlier fix](lost-envelope-under-checkpoint-denies-file.md) missed it.

**Symptom.** A checkpoint was made while A was uploading a new file and an update. Both synced, and A later lost their segment and its index. With B off it said `member`,
gave 404 for one file and the replaced version of the other, and passed `verify`.

**Cause.** The check for lost envelopes left out what a checkpoint lists as pending, since that may never come. But it may also have been synced since.

**Fix.** A rebuild that lacks any listed version leaves the store not filled, and `verify` fails meanwhile.

**Not chosen.** Counting only those that the watermark calls firm. It lags by a second, and a home of 0.2.0 has none.

**Cost.** A device that loses its index, while a checkpoint lists a pending version whose envelope it never got, needs a member before it answers.

**Test.** `TestEnvelopeThatWasPendingAtACheckpointIsNotDenied`.
