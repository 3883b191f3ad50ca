# A metered device read an old version, and never asked for the new one

Found by random saves on real processes that took turns.

**Symptom.** A metered laptop heard of an edit from a member, and did not fetch it. The edit was synced between two others. From then on the laptop read the earlier version, however many turns the others took at the depot.

**Cause.** Members deposit for a metered device only what it has not heard of, what has one copy, and what it asks for. It asked after a failed read, but a read that is given the earlier version does not fail.

**Fix.** Opening such a stand-in asks for the current version, which is there after a member's next turn. It is still fetched only when it is read.

**Test.** `TestOpeningAStandInAsksTheDepotForTheCurrentVersion`.
