# A leaver who was sent again was refused, and never offboarded

**Found by** a model testing the connectors of 0.3.0.

**Symptom.** After the server's `directory/` was lost, the directory sent a suspended person again, as the manual advises. It got a 409, and she stayed `due` for ever.

**Cause.** Only the lost files had her `externalId`. The register named people only after a rename, so she could not be told from a namesake.

**Fix.** The register also names whoever is inactive and has an `externalId`. Leavers of 0.3.0 are named at the first start. Accepting any inactive record under a suspended name was the cheaper option, and is wrong: a directory that stages a newcomer as inactive, and then activates them, would unlock the leaver's laptops.

**Cost.** A deactivation adds a notice, under the ration of renames: 100 at once, and then they share one at each look.

**Left.** Someone with no `externalId` still gets the 409, which says what to run.

**Test.** `TestALeaverIsKnownAgainAfterTheServersFilesAreLost`, and `TestALeaverWhoIsSentAgainDoesNotTakeBackANameThatHasChangedHands` for the risk that the fix brings.
