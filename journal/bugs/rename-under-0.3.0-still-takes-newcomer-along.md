# A name given up under 0.3.0 still took a newcomer along

**Found by** a model testing 0.3.0 and its fixes.

**Symptom.** Jane was renamed under 0.3.0. After the upgrade John enrolled under her old name, and his laptop was locked and due for offboarding when she left.

**Cause.** `freeUnused` ran only when a record was edited, so records of 0.3.0 kept their unused names.

**Fix.** Every former name of an active person is judged: at a change, or once the hubs answer after a start. A name that has been judged is either freed or has `FreedBy`, so the work is done once.

**Left.** If the newcomer enrolled before that start, nothing says whose the devices are, and they stay the renamed person's.

**Test.** `TestTheUnusedFormerNamesOfAnOldRecordAreFreedAtTheStart`.
