# A deactivation with a dot in its path suspended nobody

**Found by** a model testing the connectors of 0.3.0.

**Symptom.** A `PATCH` of `urn:…:core:2.0:User.active` got 200, and changed nothing.

**Cause.** It read as an attribute of an unknown schema, and those are ignored.

**Fix.** A dot after the user's schema counts as the colon that the standard has.

**Test.** A row of Entra's requests in `internal/front/scim/scim_test.go`.
