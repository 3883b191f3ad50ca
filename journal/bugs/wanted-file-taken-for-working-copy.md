# A wanted file was taken for a working copy

**Found by** the tester of the mount's fixes.

**Symptom.** Under `*` and `!*.*`, `game.save` and `intro.swf` were ignored.

**Cause.** Only the supposed original was put to the rules.

**Fix.** A name that a pattern with `!` matches is no working copy, unless it is the log of a database. `.swf` is no swap file. The cost: under `!*.*` a real swap file is sent.

**Test.** `TestFileThatAPatternAsksForIsNoWorkingCopy`.
