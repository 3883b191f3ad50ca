# An empty depot was called full

**Symptom.** One file larger than the quota made `status` say that the depot was full, and advise switching the others on in turn, which could not help.

**Cause.** Every want of room had one error.

**Fix.** A refused file for which an empty depot has no room either is named, with the advice to have two devices on together. The JSON's `depot` stays `full`, for programs that go by it.

**Test.** `TestAFileThatNoDepotCouldHoldIsNamed`.
