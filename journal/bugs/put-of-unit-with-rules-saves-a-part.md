# A unit with rules was put file by file

**Found by** a model testing the clients after the first fixes to 0.3.0, which has it too.

**Symptom.** A first `put` that was killed left a part of the unit on every device. After another device had deleted it, a `put` of an edited copy brought back only the edited file.

**Cause.** Rules go ahead in a request of their own, which made a plain directory. A unit was not taken whole over one of those. The rules were also missing from the unit's entries, so a side that a conflict made had none.

**Fix.** A directory that has no file but rules is no obstacle, and no side of a conflict. A unit's rules go again with the rest.

**Left.** The rules themselves are still saved ahead, so a `put` that is cut short leaves them, and an edit of them reaches both sides of a conflict.

**Test.** `TestAUnitWithRulesIsPutWhole`. The killed `put` was checked by its script, `first-put-of-unit-with-rules-is-not-whole`.
