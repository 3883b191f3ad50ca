# After a loss of disks, an offboarding's preview showed no device

**Found by** a model testing 0.4.0.

**Symptom.** `admin offboard --dry-run` exited 0 with no device and no warning, for someone whose laptop had been off since the hubs lost their disks.

**Cause.** The look-up gave that doubt as its error, which an offboarding forgives.

**Fix.** The preview, and a list's plan, are partial then, and warn of it.

**Test.** `TestAPreviewAfterALossOfDisksDoesNotRuleOutDevices`.
