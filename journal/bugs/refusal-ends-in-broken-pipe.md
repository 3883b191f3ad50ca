# A refusal ended in a broken pipe

**Symptom.** Found by the tester who played the journal's admitted limits. One in five refused `PUT`s with `Connection: close`
never got its answer.

**Cause.** The server closed while the client was still sending.

**Fix.** It sends the whole answer, and then reads and drops the rest of the body for as long as that keeps coming. A first fix read
up to 4 MiB before it answered, which left the broken pipe for larger files. The outside check's client, which had hidden broken
pipes since 3f625ae, no longer does.

**Test.** `TestRefusalReachesAClientThatSendsAllFirst`, `TestARefusalReachesAClientWhateverItStillSends`.
