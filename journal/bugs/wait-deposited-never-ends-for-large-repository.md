# A wait for the depot never ended after many replacements

**Found by** a model testing 0.3.0, under stress.

**Symptom.** `rm -r --wait deposited` of a repository of 5,000 objects timed out, with the deletion in the depot.

**Cause.** `undeposited` followed 32 replacements, and began again from the start at each look.

**Fix.** A pending version is deposited if it would pass with its successors. For a dead one the receipt remembers how far it has come.

**Test.** `TestASaveIsDepositedWithItsSuccessorHoweverFar`.
