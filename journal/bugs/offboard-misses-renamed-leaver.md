# Offboarding a renamed leaver missed her laptop

**Symptom.** Found by a model testing the operator's tools of 0.3.0. Ann was renamed, and `enrol --from` enrolled the new name too. `offboard` of that name exited 0, and her laptop stayed a member.

**Cause.** Only sign-on read which names are one person's.

**Fix.** An offboarding is not called done while its person is enrolled under another name. The preview warns, the command exits 1, and the API answers `incomplete`, each with that name.

Offboarding every name at once was the first plan. But the register does not say which name is current, and an admin may offboard a former one to free it, so that could evict someone who stays.

**Test.** `TestOffboardingOneNameTellsOfTheOther`.
