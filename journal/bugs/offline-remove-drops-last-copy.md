# An admin who was offline removed the only hub

**Symptom.** Found by the tester of hubs. The saved list went out later, unchecked, and the fleet was empty.

**Cause.** The check for a last copy looked only at hubs that had answered.

**Fix.** No hub is dropped while none answers. Hubs that are all gone are replaced by adding and starting a new one first, so no flag is needed.

**Test.** `TestNoHubIsRemovedUnseen`.
