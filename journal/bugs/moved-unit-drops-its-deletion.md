# A moved copy of a unit lost its deletion

**Symptom.** Found by the model that tested [the fix for moved copies](moved-untouched-copy-displaces-commits.md), which caused it. A bundle was got, moved, and lost a picture. `put` exited 0, and called it untouched.

**Cause.** Only the files that the copy had were compared.

**Fix.** A copy that lacks a file which this device has seen counts as edited, and both sides are kept.

**Test.** `TestPutOfAMovedUnitKeepsItsDeletion`.

**Cost.** If this device has since got a file that a moved, untouched copy lacks, that copy takes the name, as in 0.3.0, and the newer state becomes the conflict copy.
