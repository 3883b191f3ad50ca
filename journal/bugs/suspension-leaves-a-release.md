# A suspension left an unused release valid

**Symptom.** The root key released an evicted laptop, and its user was then suspended. The laptop still unlocked.

**Cause.** A hub gives a released piece before it looks at the user's standing, and only an offboarding ended a release.

**Fix.** `EndsRelease` also counts a suspension that is in force and came later, by its date or by when the hub heard. A release that follows a suspension is the root key's decision, and is dated after it. That is how a leaver's files are got back.

**Test.** `TestASuspensionWithholdsAnEarlierReleaseWhileItLasts`, `TestAReleaseThatFollowsASuspensionOpens`.
