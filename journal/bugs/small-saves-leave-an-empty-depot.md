# Small saves left a depot that was nearly empty

**Symptom.** A laptop and a desktop took turns, with 24 saves of 20 kB in a depot of 8 MB. A third device then came alone, and could not read 13 of them. An edited file showed its old version.
Release 0.3.1 brought them all.

**Cause.** A fresh small save goes to its author's own room, a 32nd of the quota. Once that was full, each new save displaced one that the desktop had collected, though the shared room was empty.
A copy goes unasked only once, so nothing brought it back before the third device had called.

**Wrong guess.** It first showed in a run that merged parcels, and mostly for renamed files, so merging was blamed. With a large quota the same run lost nothing.

**Fix.** An own room borrows what the shared room has free. The loan is recalled before anything in the shared room is displaced, so nobody is offered less. It is worked out from the rooms' counts, and needs no record.
Moving each parcel to the shared room would have needed one, since its room is in its signed marks. Having devices send to the shared room early would have cost a second parcel for each save, which is never merged.

A loan does not displace a copy in the shared room, even one that is worth less. So where a spare's copies fill that, a third device still gets only a 32nd of the quota in small saves from each author unasked.

**Tests.** `TestSmallCopiesStayWhileTheSharedRoomCanSpareTheirBytes`, `TestALoanEndsForAMemberThatIsLongAway`, `TestALoanThatARemovalSealsTakesFromTheSharedRoom`.
