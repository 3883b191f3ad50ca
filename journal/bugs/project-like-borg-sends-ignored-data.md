# A project that looked like a borg store sent its ignored `data/`

**Found by** a model testing the fix of [ignore-rule-for-logs-empties-leveldb](ignore-rule-for-logs-empties-leveldb.md), which caused it. No release had it.

**Symptom.** With the rule `data/`, a directory that also had the files `config` and `hints.txt` had all of `data` sent.

**Cause.** Those are borg's markers, and everything in a borg store's `data` was spared by the rules.

**Fix.** Only borg's numbered segments are spared. The markers stay as they are, since all releases must agree on what is a unit.

**Left.** In such a project, a rule still does not cover `config`, or a file such as `data/1/2`.

**Test.** `TestRulesCoverTheDataOfAProjectThatHasBorgsMarkers`.
