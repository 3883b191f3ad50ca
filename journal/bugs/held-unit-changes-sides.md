# Held unit changes sides

**Open.** Found by a model testing 0.3.0 and its fixes. A program that starts work in a unit on the mount just as the other side of a conflict takes its name can read files of both sides, and save that mixture.

**Cause.** just after the other side takes the name, the kernel still has the name for the old directory. `openNode` (mount/open.go) checks only the file's own name, so the hold lands on the side that is now the conflict copy. Then the notice arrives, and the path leads to the new, unheld side. No `put` is needed.

**How often.** 7 of 11 rounds on main, when the open is timed to the switch by polling the API; 1 of 2 on 0.3.0; control 0 of 6.

**Test.** [Its script](../../test/known/testdata/held-unit-changes-sides.py) is expected to fail.
