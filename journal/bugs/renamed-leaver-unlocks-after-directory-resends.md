# A renamed leaver unlocked after the server's files were lost

**Symptom.** Found by a model testing the connectors of 0.3.0. The directory sent everyone again, as the manual says. Ann's deactivation then suspended only her new name.

**Cause.** The register had both names, and the server never read them back.

**Fix.** Each change gives a record the names that the register has for its person, unless another record has them.

**Test.** `TestFormerNamesOutlastTheServersFiles`.
