# A large put lost the name to an older commit

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** The later side was the conflict copy.

**Cause.** Its new directory took the old one's time.

**Fix.** It has its own, unless it is a conflict copy. The other side is still named for the device that made its directory.

**Test.** `TestPutNamesAndOrdersTheSidesOfAUnit`.
