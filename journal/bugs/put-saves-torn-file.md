# Put saved a file that changed while it was read

**Symptom.** Found by the tester of situations from public reports. The folder got the old start with the new end.

**Cause.** Size and time were compared afterwards only for a sparse file, and by then the device had all its bytes.

**Fix.** They are compared for every file, before its last bytes are sent. A small one is read up to three times.

**Test.** `TestFileThatChangesWhileItIsReadNeverEnds`.
