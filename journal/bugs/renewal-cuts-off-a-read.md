# A read failed as the device took new keys

**Found by** `TestASleeperDrawsANewShareWhateverIsSignedAfterTheRotation`, in about 1 run of 8 on a busy machine.

**Symptom.** `cat`, just after a successful `unlock`, failed with "the device stopped".

**Cause.** A device that renews its keys starts again in its process. New calls wait on the next socket, but those under way were ended.

**Fix.** The client asks a `GET` again if it was cut off before its answer began. To let calls finish first would need a time limit, since some never end. A change, or a download that has begun, still fails and says so.

**Test.** `TestAQuestionOutlastsARestartAndAChangeIsNotRepeated`.
