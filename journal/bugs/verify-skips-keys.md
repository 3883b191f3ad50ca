# `verify` passed while the keys were damaged

**Found by** the tester of disks.

**Symptom.** After the next stop nothing in the home opened, though the keys had been in memory.

**Cause.** It read only packs and segments.

**Fix.** It reads `identity/keys` from the medium, and writes it again if it is damaged. It also writes the file of checkpoints again.

Always writing the keys would have been simpler, but would undo a move to another secret. That changes both the header and the body, where damage leaves one as it was.

A later tester showed the same for the keys of the ignored files, which have no other copy, and for the pins. Both are now mended from memory too.
Those keys are sealed again under the secret that they had. The device's newest would hide from the next start that they are due to be replaced.

**Not covered.** The draft of a file that is open. A start reports a damaged one, and saves what is left of it. The log has two copies, and a start mends either from the other.

**Tests.** `TestVerifyMendsTheKeys` and `TestVerifyMendsThePinsAndTheKeysOfIgnoredFiles`.
