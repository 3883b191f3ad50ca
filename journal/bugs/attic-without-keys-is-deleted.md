# An index that today's keys could not open was deleted

**Found by** the tester of upgrades, by reading.

**Symptom.** With an older `identity/` put back, the start deleted the newer index, and then its content.

**Cause.** Envelopes that did not open were skipped, so the attic looked empty.

**Fix.** It is [treated as a foreign one](foreign-index-plants-a-file.md): kept, with every chunk, and named by `status`.

**Cost.** No space is freed until the user puts the keys back or deletes the directory, and its old wraps cannot be replaced.

The simulator then failed seed 13, in which a device joined twice at once and the harness dropped the key in between. No real home does, and the harness now keeps it.

**Test.** `TestIndexThatTodaysKeysCannotOpenIsKept`.
