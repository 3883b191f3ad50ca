# `restore-shares` put back a share from before a renewal

**Symptom.** Found by the tester of hubs. Hubs were restored from backups older than a member's keys. The member could not unlock, before or after `restore-shares`.

**Cause.** A hub with any piece ignored the ticket in a plea. And once the old pieces were sound again, the home was given them, and never pleaded at all.

**Fix.** A ticket of a later generation replaces the hub's. A home whose pieces do not fit asks once more, and pleads even though it is given a piece.

**Test.** `TestHubsFromBeforeARenewalAreGivenTheNewShare`, with the command run before and after the home's first try.

**Left.** A device of 0.2.0 does not plead after a piece. If `restore-shares` ran before it first tried, it must be upgraded.
