# Export wrote nothing to a disk that refuses times

**Symptom.** Found by the tester who played reports about other tools. On exFAT that root had mounted for all, `export` wrote each file,
deleted it and failed, where `cp` works. `get` had the same code.

**Cause.** A refused time or mode counted as a failure to write the file.

**Fix.** It is a warning, and the file stays. A mode that the disk did not take is not put back as a change.

**Test.** `TestTimeOrModeThatIsRefusedOnlyWarns`. It gets its refusals from a closed directory, and mounts no disk.
