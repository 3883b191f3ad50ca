# A refusal ended in a broken pipe

**Symptom.** Found by the tester who played the journal's admitted limits. One in five refused `PUT`s with `Connection: close`
never got its answer.

**Cause.** The server closed while the client was still sending.

**Fix.** It first reads a body of up to 4 MiB, for up to a second.

**Test.** `TestRefusalReachesAClientThatSendsAllFirst`.
