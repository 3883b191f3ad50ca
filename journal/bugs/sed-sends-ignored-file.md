# `sed -i` sent an ignored file

**Found by** the tester of known limits.

**Symptom.** After `sed -i` on `.env`, another device read the secret in the history of `sedXXXXXX`.

**Cause.** The temporary name says nothing of the file that it is for.

**Fix.** A file that a process makes while it has an ignored file of that directory open for reading is in [the hold](copied-project-sends-secrets.md). If it is moved over the ignored file it is ignored. Otherwise
it is sent when the process ends, or after ten seconds. A program that closes the file first, and writes under a random name, is not caught.

**Test.** `TestProgramsSendNoWorkingCopyOfAnIgnoredFile`.
