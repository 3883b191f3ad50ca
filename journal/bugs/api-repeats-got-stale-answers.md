# Two repeats of API requests went wrong

**Found by** a model testing 0.4.0.

**Symptom.** A standby's eviction that had once been `pending` stayed so for 30 days, and its repeat with no key got 404. With a hub down, each repeat of a quota was signed again.

**Cause.** The first answer was kept, since acting again finds nothing to do. The quota was signed to outdate whatever the absent hub might have.

**Fix.** A standby's repeat looks up the eviction. A kept answer that is `pending` becomes `done` once every hub has the token's ledger and notices. A quota on which this key has had the last word is not signed again.

**Cost.** If another admin's later quota is only on an absent hub, repeating one's own no longer outdates it. The answer names that hub.

**Tests.** `internal/front/adminapi/deputies_test.go`.
