# A device promised a rescue that its hubs could no longer give

**Symptom.** Every hub was put back to 0.3.1, and `status` went on saying that a rescue would work until the device was restarted.

**Cause.** The device kept the last word on its standby, and an older hub sends none in its place.

**Fix.** It forgets that word when an older hub welcomes it.

**Test.** `TestARunningDevicePromisesNoRescueOnceTheHubsArePutBack` in `test/e2e/rescue`.
