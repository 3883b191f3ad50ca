# A damaged file's error did not name the file

**Symptom.** `lockbox cat` of a file with a flipped bit failed with "read chunk fd94f4b50b44: this device's copy is
damaged". No wrong byte was served, but a script reading many files could not tell which one it was.

**Cause.** Opening a file adds its path to errors. Reading it goes straight to the chunk reader, which knows no paths.

**What let it in.** Damage is found after the open, on the one path through the API that added nothing.

**Held by.** `TestDamageIsNeverServedAndIsRepaired` in `test/e2e`.
