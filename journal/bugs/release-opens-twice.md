# With two hubs, one release opened a home twice

**Symptom.** Found by the tester of hubs. One hub was down while the release was used, and still had it afterwards.

**Cause.** Each of two hubs has the whole share, and only the home itself used up the other.

**Fix.** A whole share is released on one hub only.

**Test.** `TestAReleaseOpensOnceThoughAHubMissesItsUse`.

**Cost.** While that hub is down, the release cannot be used.
