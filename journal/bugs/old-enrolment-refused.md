# A device with an older hub list was refused as a stranger

**Symptom.** A circle founded from an enrolment that predated a change of hubs or admins was told that it was "not a member
of a circle that the hub knows". It tried again only about a minute later, and until then no admin could see or evict it.

**Cause.** A hub that does not know a device asks for its log, and read exactly one message for the answer. A device that had
just learnt a newer hub list sent that list first.

**What let it in.** The tests of changing hubs used devices that the hubs already knew, and the tests of founding used fresh
enrolments.

**Fix and test.** The hub lets a list or a heartbeat come before the log. `TestAnEnrolmentOlderThanTheHubListWorksAtOnce`
failed before that.
