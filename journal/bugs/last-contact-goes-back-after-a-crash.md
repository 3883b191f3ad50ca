# A last contact went back by up to an hour after a hub's crash

**Symptom.** A device was listed as online. Its hub crashed, and it was then said to have been away for as long as it had been connected.

**Cause.** A contact is written when a session ends, and otherwise hourly, since [each costs every keeper a write](../mass-return.md). A crash ends no session.

**Fix.** A keeper that loses another hub notes that hub's devices, dated 10.5 s before it last heard from it, by when each must have spoken. And each hub writes its own sessions to one file every minute, for when no keeper outlives it.

**Cost.** A lost hub costs the others what its clean stop does. The file has about 75 bytes for each connected device, by arithmetic.

**Left.** After a crash of every keeper a contact can be a minute early. Hubs that lose their disks lose the contacts.

**Test.** `TestALastContactOutlivesTheHubThatHadTheDevice`, `TestALastContactOutlivesACrashOfTheOnlyHub`.
