# A conflict copy took the identity of its deleted file

**Symptom.** Found by the tester of commands. One device deleted a file in conflict and then edited or renamed the copy. That
merged with what another did to the file, and a side was lost.

**Cause.** Sides share an id. Renaming the leading side first gave the others their own, but deleting it did so only for a linked
file.

**Fix.** `Plan.Remove` always separates the sides.

**Test.** `TestCopyDoesNotBecomeTheFileThatWasDeleted`.

**Cost.** One echo for each copy. A copy whose file was deleted by 0.2.0 still has the old id.
