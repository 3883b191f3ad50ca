# A copy into a directory that a peer removed never synced

**Found by** the tester of the mount's fixes.

**Symptom.** B removed a directory while A unpacked into it. With no rules, 17 of 20 photos were ignored for good.

**Cause.** `orphaned` took a held directory for an ignored one, whose new files must not bring a deleted project back.

**Fix.** A held directory does not count.

**Test.** `TestCopyIntoADirectoryThatAPeerRemovesSyncs`.
