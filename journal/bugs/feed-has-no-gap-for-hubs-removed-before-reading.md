# The feed had no gap for hubs that were removed before it was read

**Symptom.** Found by a model testing the hubs and the admin's tools of 0.3.0. A first reading lacked an unlock, and had no `gap`.

**Cause.** A gap was made only for a hub of which the home had a mark.

**Fix.** Each removal in the register since the last reading gives one too.

**Test.** `TestTheFeedHasAGapForEachHubThatWentUnread`.
