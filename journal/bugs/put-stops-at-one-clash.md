# One clash stopped a whole put

**Symptom.** Found by the tester of commands. With a directory replaced by a file, 120 of 300 edits were neither saved nor named.

**Cause.** The first error of any item cancelled the import.

**Fix.** The batch is planned again without that item, which is named at the end. A git object still stops it, since refs rest on
those.

**Test.** `TestOneClashStopsNoOtherFileAndTheRestIsRemembered`.
