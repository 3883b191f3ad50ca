# A second offboarding left a release

**Found by** a model testing 0.3.0 and its fixes.

**Symptom.** An admin offboarded a leaver again, to take back a release. The command exited 0, and the laptop opened.

**Cause.** No notice was signed for someone who was offboarded already, so the hubs saw no later act.

**Fix.** A person counts as offboarded already only if that came after every release of their devices. Approving an older request then ended a release with no warning, so the preview now has one.

**Left.** A suspension does not end a release.

**Test.** `TestAnOffboardingEndsAnUnusedRelease`.
