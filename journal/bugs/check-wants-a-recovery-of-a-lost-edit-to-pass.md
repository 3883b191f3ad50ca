# A check wanted the recovery of a lost edit to pass

**Found by** the simulator, in seed 8100000292 of `mishap-trip` at 578d0561.

**Symptom.** "d0 calls what 813977 has left incomplete, and does not take , which lack nothing". The list is empty.

**Cause.** The check. A lost device's parcel had an edit as its difference from a version that only the lost devices had. `recover` took the rest, named that file and failed, which is true: nobody can open it.
The check accepts that, but it left out waived versions before it looked for the reason, and a rescue had waived this one.

**Why the product stays.** It could pass over what is waived. But a waiver only lets later saves go on. Content that turns up still shows, and a removed device's parcel may be the only place that has it.
To call the recovery a success would hide a missing file, and to drop the parcel would lose the edit if its base turned up. So that takes `--discard`, as for any other incomplete change.

**Fix.** `checkIncomplete` also accepts a waived version that the parcels carry, and whose bytes cannot be put together from the device and the depot.

**Test.** `TestRecoveryNamesAnEditThatWasGivenUpWithItsBase` in `internal/replica` holds the product to that. The seed passes at 578d0561 with the new check.
