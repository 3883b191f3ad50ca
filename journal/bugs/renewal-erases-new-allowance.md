# A renewal erased an allowance that had just been taken

**Symptom.** Found by the tester of the operator's tools. With a keeper out of reach, `unlock --offline-for 14d` succeeded while the device was renewing its keys. Seconds later the allowance was gone, and the home did not open offline.

**Cause.** The renewal looked for an allowance before its deposit, and erased any after it, without the lock.

**Fix.** It takes the allowance's lock, and rewrites one that it finds with the new share. It does so before the rename, so a kill leaves an allowance that opens one of the two files of keys. Giving up the renewal would not do, since the keepers have the new share by then. Under the same lock `unlock` writes no share that has gone out of use, and it asks again if the keys changed under it.

**Test.** `TestARenewalKeepsAnAllowanceThatCameMeanwhile`. The second asking has no test.
