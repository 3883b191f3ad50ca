# A mark that was missed was never made up

**Symptom.** Found by reading, and confirmed by a test. A device was killed between a commit and its marks, or a full disk refused them. Damage to that version, however much
later, uncovered the older one as current.

**Cause.** Marks were tried once, after the commit. Only a rewrite made them again.

**What let it in.** The tests that damage a store had closed it cleanly.

**Fix and tests.** Marks stay owed until they are written, and a start owes one for each whole version that has none. `TestVersionThatMissedItsMarkGetsOneLater`.

**Left.** Damage that comes before the mark is made up still looks like a save that was cut short.
