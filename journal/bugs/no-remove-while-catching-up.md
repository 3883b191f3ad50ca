# The page had no Remove button while catching up

**Symptom.** Found by the tester of the pages. That is just when removing the lost device ends the wait.

**Cause.** The template drew the buttons only in the state `member`.

**Fix.** It draws them while catching up too.

**Test.** `TestUIRemovesADeviceWhileCatchingUp`.
