# A bucket's outage stopped the deposits of new files

**Found by** a model testing 0.4.0.

**Symptom.** With the hubs' shared bucket down, a device that started deposited no new file, while `status` said that the depot was ready.

**Cause.** New files wait until the device has learnt the others' ignore rules. A session that only deposits never counted for that.

**Fix.** It counts, on a device that has been filled. Such a session begins only after every keeper has failed, and what lies in the bucket is then out of reach like a silent keeper's parcels, which never held new files up.

**Cost.** A rule that this device has yet to collect does not cover what it saves during the outage.

**Test.** `TestNewFilesDoNotWaitForADepotThatCannotReadItsStore`.
