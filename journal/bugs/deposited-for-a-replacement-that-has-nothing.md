# A save was called deposited on the strength of an empty newcomer

**Found by** a model testing 0.3.0, on the depot.

**Symptom.** Between a replacement's `join` and its first start, `put --wait deposited` succeeded. With the author lost, `recover` could not take the save.

**Cause.** `elsewhere` credited a member that had never reported with all that was synced before it joined, and `Lacks` withheld the same.

**Fix.** A member that has not reported counts for nothing. Headers and checkpoints that no member has reported are always due, and so are files with one copy. [The verdicts](../verdicts.md) has the options.

**Cost.** A circle's second device, or a replacement for the only other, is deposited for from its join on. After a rebuild of the index the headers are deposited again, unless a member reports first.

**Test.** `TestAMemberThatHasNotReportedCountsForNothing`.
