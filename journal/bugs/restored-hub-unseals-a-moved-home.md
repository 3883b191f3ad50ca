# A restored hub called a moved home unsealed for good

**Symptom.** Found by a model testing the fix of [the restored copy](restored-copy-calls-lost-laptop-sealed.md). A laptop had once had an offline allowance, and its home was later moved to a new disk. After one hub was restored from a backup, `sealed_by_eviction` stayed `no`. Release 0.3.0 said `yes`.

**Cause.** A keeper takes the original to be exposed while its noted allowance is no older than the last closed generation. A restore or a lapse forgot that generation and kept the note, so an allowance that had ended seemed open, and a copy may not close one.

**Fix.** `Entry.ForgetClosed` drops the note of an ended allowance too. Forgetting never changes whether the original counts as exposed.

**Test.** `TestAKeeperThatStartsAgainKnowsWhetherTheOriginalIsExposed`.
