# A bucket's odd answers lost packs

**Found by** a model testing the connectors of 0.3.0, once each, against a mock.

**Symptom.** An upload that was answered 200 with an error in its body lost its pack. A server that ignored `Range` had the hub write intact deposits off.

**Cause.** The hub took the status for the outcome. It dropped its own copy after the first, and took the start of the object for damaged bytes after the second.

**Fix.** An upload counts once its last byte has been read back. An answer with no `Content-Range` is a failure of the bucket. Such a server so never gets a pack to keep, and they stay in the home.

**Cost.** One more request for each pack.

**Test.** `TestAnUploadThatIsAcceptedAndNotStoredFails`, `TestAnAnswerThatIgnoresItsRangeIsNoDamage`.
