# With two hubs, a repeated release opened a home twice

**Found by** the tester of the operator's tools.

**Symptom.** `admin release` exited 3 with one hub down, and was run again once that was back. Each hub then had a whole share, and the home opened once with each.

**Cause.** A release went to the first keeper in reach.

**Fix.** It goes to a hub that still has an earlier one, and replaces that.

**Wrong guess.** The hubs' testimony was to say which that is, but it calls a released piece unsound. Their accounts say whether they hold any piece, also under 0.2.0.

If that hub was down the second time, both had one. A second release is now refused while a hub is absent, no hub in reach has the first, and that has not run out. The cost is a wait for that hub, or of up to a day, even if the first was used.

**Test.** `TestARepeatedReleaseOpensOnce`, `TestReleasesWithEachHubDownInTurnOpenOnce`.
