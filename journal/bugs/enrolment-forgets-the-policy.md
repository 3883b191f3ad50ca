# A new admin's enrolment left out the unlock policy

**Symptom.** Found by the tester of hubs. With that file and no hub in reach, `init` wrote keys that opened without a share.

**Cause.** `enrol` wrote the file, and then asked the hubs.

**Fix.** It asks first, and says so if none answers.

**Test.** `TestANewAdminsEnrolmentCarriesThePolicy`.

**Left.** An enrolment from before the policy does not carry it.
