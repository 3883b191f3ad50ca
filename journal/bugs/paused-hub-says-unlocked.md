# A paused hub said that laptops had been unlocked

**Symptom.** Found by the tester of hubs. Laptops that were shut down during a hub's pause of 45 s were said to have run at its end.

**Cause.** A message or a hang-up was dated when the hub read it.

**Fix.** What a session reads in the 2 s after a gap of twice its patience is no contact. Ending the session there was tried first, but would for ever drop a device whose log takes that long to arrive.

**Test.** `TestAHubThatWasHeldUpDatesNoContactLate`.
