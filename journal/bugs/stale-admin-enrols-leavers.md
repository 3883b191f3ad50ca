# Over a slow link, a list enrolled someone who had been offboarded

**Symptom.** Found by the tester of hubs. With a round trip of 600 ms, `enrol --from` wrote a leaver's file, and said nothing.

**Cause.** It gave the hubs 2 s, and ignored the result.

**Fix.** It gives them 7.5 s, and says so if it could not check. It cannot refuse, since enrolling must work before any hub is up.

**Test.** `TestASlowHubLetsNoLeaverBeEnrolledUnawares`.
