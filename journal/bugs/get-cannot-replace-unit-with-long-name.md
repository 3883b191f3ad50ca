# `get` could not replace a unit with a long name

**Symptom.** Seen by a model testing the fix that has `get` replace a unit whole. Each `get` after the first failed with "file name too long" on a bundle whose name had 244 bytes. Release 0.3.0 updated it.

**Cause.** Even an untouched unit now passes through its conflict name, which is 42 bytes longer.

**Fix.** That name keeps only the first 100 bytes of the unit's.

**Test.** `TestAUnitWithALongNameCanBeReplaced`.
