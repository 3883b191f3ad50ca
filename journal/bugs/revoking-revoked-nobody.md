# `admin revoke` revoked nobody

**Symptom.** The command reported success and published a new hub list, and the revoked admin could still evict.

**Cause.** The next list was drafted field by field, leaving its root key for signing to fill in. The code asked that
draft whether each certificate was a current admin, so as not to list one twice. No certificate belongs to a zero root, so
none was added.

**What let it in.** The command was committed before its test. It did not look at the list that it had signed.

**Fix and test.** The draft starts as a copy of the last list (b1e30a7). `TestARevokedAdminIsRefusedAndItsEvictionsStand`
found it and holds it, and `TestASecondAdminApprovesAPhraseAndIsRevoked` does the same with processes.
