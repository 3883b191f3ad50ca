# Held unit changes sides

Found by a model testing 0.3.0 and its fixes. A program that started work in a unit on the mount just as the other side of a conflict took its name read files of both sides, in 7 of 11 rounds that were timed to the switch.

**Cause.** The kernel still had the name for the old directory. An open checked only the file's own name, so the hold landed on the side that was now the conflict copy. Then the notice arrived, and the path led to the new side, which nobody held.

**Fix.** Each request that may begin a hold (an open for writing, a new file, directory or symbolic link, and a repository's program coming in) first keeps the unit's name from changing, and then checks every directory above it (`enterUnit`).
If one has lost its name in the last 30 s, the answer is `ESTALE`, once, and the kernel walks the path again. A program whose working directory is in the old side comes the same way twice, and holds that side, where its relative paths lead.
A first prototype covered only opens.

**Cost.** Inside units, one lookup for each directory of the path, at each such request. It was not measured.

**Left.** The kernel repeats a call only once. A change of sides during the repetition [was fixed later](recorded-load-merges-a-units-side.md). If the mount cannot tell the caller's thread, the hold can still land on the old side.

**Test.** `TestWorkBeginsInTheUnitThatHasTheName`. The script that found it passed all 36 rounds of six runs.
