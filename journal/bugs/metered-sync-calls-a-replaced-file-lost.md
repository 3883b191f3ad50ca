# A metered sync called a file lost whose successor a member had

Found by the simulator, in seed 8600018557.

**Symptom.** `sync` said that every copy of a file was lost, and advised deleting it.

**Cause.** The device listed the first version without its content. The author had replaced and freed that, and the metered device did not fetch the successor, which therefore waited.

**Fix.** `sync` fetches what replaces such a version, and what that follows, even on a metered link.

**Wrong guess.** That the error could just be left out. `sync` then succeeded while the file could not be read.

**Left.** A read of that file before a `sync` still fails.

**Test.** `TestAMeteredSyncCallsNoFileLostWhoseSuccessorAMemberHas`.
