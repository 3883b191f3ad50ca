# A unit that its move had saved from a deletion could not go back

**Found** by a model that tested restore and undo on real devices.

**Symptom.** An undo and `restore --at` failed with `beyond-history`, though history was whole.

**Cause.** The refill stamped only the marker, so its seal left the other files out.

**Fix.** That of [sound units that failed their seals](sound-unit-fails-its-seal.md): such a change has no sum.

**Test.** `TestAUnitThatItsMoveSavedGoesBack`.
