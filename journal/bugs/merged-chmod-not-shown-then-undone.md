# A merged `chmod` did not show, and the next edit undid it

**Symptom.** Found by the tester of the mount. Apart, one device ran `chmod 600` and the other appended. After they met the second showed
644, and its next edit made that so everywhere.

**Cause.** A node took an entry's attributes only if its version had changed. A merge that keeps the local edit as the face changes the
attributes, and not the version.

**Fix.** The mode, extended attributes and time are compared too. [open-file-undoes-chmod](open-file-undoes-chmod.md) ends the second half.

**Test.** `TestMergedAttributesShow`.
