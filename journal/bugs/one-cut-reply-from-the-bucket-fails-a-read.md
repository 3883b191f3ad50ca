# One bad reply from a bucket failed a read

**Symptom.** One reply in 500 broke off in its body. A player's read failed, and the device did without the depot for 20 s.

**Cause.** The S3 library asks again only until the headers have come. The hub took any error for a store that is down, and ended the conversation.

**Fix.** The hub asks up to three times, after an error or wrong bytes, within the same time limit.

**Test.** `TestOneBadReplyFromTheStoreFailsNoRead`.
