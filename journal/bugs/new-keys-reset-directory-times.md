# New keys gave directories the time of the restart

**Found by** the tester of the operator's tools.

**Symptom.** After the hub policy began, a directory whose time had been set showed the time of the renewal.

**Cause.** The mount's record of directories' times is sealed under the device's key, and `mount.Rekey` did not move it. A record that does not open counts as one from before every change.

**Fix.** `Rekey` moves it too.

**Test.** `TestRekeyKeepsTheTimesOfDirectories`.
