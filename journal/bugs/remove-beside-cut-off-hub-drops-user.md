# Removing a hub that was cut off dropped a user

**Symptom.** Found by the tester of known limits. A circle that only the removed hub had was gone.

**Cause.** The others called themselves steady, from before the cut.

**Fix.** A running hub that has circles, and no link to another, is not removed until it is connected or stopped.

**Test.** `TestAHubThatIsCutOffIsNotRemoved`.

**Left.** A cut that the hub has yet to notice, which takes up to 15 s, and a cut with other hubs on its side.
