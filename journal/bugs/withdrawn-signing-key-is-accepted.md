# Sign-on accepted a signing key that the provider had withdrawn

**Found by** a model testing the connectors of 0.3.0.

**Symptom.** A token signed with a withdrawn key founded a circle. So did one with a second audience and no `azp`.

**Cause.** The library keeps its keys until it meets an unknown `kid`, and the server kept one verifier for life.

**Fix.** A verifier lasts a second, so a rush shares its fetches. A token for several audiences must name Lockbox in `azp`. An hour's cache was the other option, but a key is withdrawn because it has leaked.

**Cost.** One request to the provider for each step of a sign-on, and at most one a second. Sign-on answers 503 while the server cannot get the keys.

**Test.** `TestAWithdrawnSigningKeyIsRefused`, `TestATokenForSeveralProgramsMustSayWhoseItIs`.
