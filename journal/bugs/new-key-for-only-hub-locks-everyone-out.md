# A new key for the only hub locked everyone out

**Symptom.** Found by a model testing the hubs and the admin's tools of 0.3.0. Every command exited 0, and no sleeping device could unlock.

**Cause.** A hub whose key leaves the list erases its shares, and no other hub had them.

**Fix.** It keeps them if the new list has only its own address. A whole share does not depend on the hub's key, so the hub serves it once it runs with the new one. Until then it releases none.

**Test.** `TestTheOnlyHubKeepsItsSharesForItsNewKey`.
