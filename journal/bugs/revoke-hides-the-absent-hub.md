# `revoke` did not name the hub that had not heard

**Symptom.** Found by the tester of the fixes to hubs. With one hub down and the others restarted, `revoke` exited 1, and did not say that the admin could still act. It came with the fix of [revoked-admins-eviction-lost](revoked-admins-eviction-lost.md).

**Cause.** Such hubs refuse to say that they have no evictions. That failure of the copy ended the command.

**Fix.** The failure has an error of its own, with which the revocation stands. The command goes on, names the hub, says both things and exits 3.

**Test.** `TestARevocationThatCopiesNothingStillStands`, and `TestRevokeNamesTheAbsentHubThoughTheRestHaveRestarted` for the command.
