# A keeper that could not read its piece told a rescue that it had none

Found by a model reading the code after 0.4.0.

**Symptom.** The rescue ended with "too few of the keepers have a piece", and advised `admin restore-shares`, though the piece was there.

**Cause.** `release` dropped the error of reading the vault.

**Fix.** It answers that its disk has failed, and the machine asks again. The fault was narrower than it read: a disk that fails throughout already fails to take the approval, and the machine waits. The test has it fail between the approval and the release.

**Cost.** A keeper that cannot read one serving standby's entry gives no piece of another. An unreadable piece of a former standby is still left out, or one bad file would bar every rescue from a lone hub.

**Test.** `TestARescueWaitsForAKeeperThatCannotReadItsPiece`.
