# The parts of a deleted file kept others out

Found by the simulator, in seed 8510002226 of `tight-spare`.

**Symptom.** With a spare in a drawer, a large file reached the other device a round later than without it.

**Cause.** The other device had saved a large file of its own, and deleted it while its parts filled the depot. A deleted file with one copy stays due, so that what follows it need not wait, and so its parts were not withdrawn.
Their collector could show the deletion, and refused them. They then stayed for the spare, and were worth as much as the collector's own parts.

**Fix.** A replaced version that does not fit whole is not sent once its successor is deposited, and its parts are withdrawn. A base that is due still goes.

**Wrong guess.** That it was enough to withdraw the parts of what is not worth bringing. A deleted file is.

**Test.** `TestThePartsOfAFileGoInTheSittingThatDeletesIt`.
