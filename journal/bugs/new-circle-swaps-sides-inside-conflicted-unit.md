# A new circle gave a file's name to its conflict copy

**Found by** a model testing the real programs. Release 0.3.0 did not do it.

**Symptom.** A file had a conflict copy, in a unit that had one too. After `init --new-circle` the older version had the name.

**Cause.** A unit's copy writes both versions anew, and orders them by their origins' dates. A carrier dropped those, so they were ordered as they had been copied.

**Fix.** Under a name with several sides, a carrier keeps the place that its version had taken over.

**Test.** `TestANewCircleKeepsTheOrderOfSidesThatWerePutBack`.
