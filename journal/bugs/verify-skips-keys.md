# `verify` passed while the keys were damaged

**Found by** the tester of disks.

**Symptom.** After the next stop nothing in the home opened, though the keys had been in memory.

**Cause.** It read only packs and segments.

**Fix.** It reads `identity/keys` from the medium, and writes it again if it is damaged. It also writes the file of checkpoints again.

Always writing the keys would have been simpler, but would undo a move to another secret. That changes both the header and the body, where damage leaves one as it was.

**Not covered.** The pins, drafts and the keys of the ignored files. The log has two copies, and a start mends either from the other.

**Test.** `TestVerifyMendsTheKeys`.
