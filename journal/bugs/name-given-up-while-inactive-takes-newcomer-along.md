# A name that was given up while inactive took its next bearer along

**Found by** a model testing the operator's tools after the first fixes to 0.3.0, which has it too.

**Symptom.** Jane was renamed before her first day, and then made active. John enrolled under her unused former name. When she left, he was offboarded.
The same followed if an admin had offboarded her former name, and he was then enrolled under it.

**Cause.** A name was freed only in a change that found it unsuspended. The rename came too early for that, and the activation was itself what ended the suspension. Nothing noticed an offboarding.

**Fix.** The activation frees the name. A former name also records which offboarding would be its next, and is freed by the first change after that one, even the deactivation.

**Left.** A name that was given up before this fix gets that record only at its person's next change.

**Test.** `TestANameThatWasGivenUpWhileInactiveIsFreed`, `TestAFormerNameThatAnAdminHasOffboardedIsFreed`.
