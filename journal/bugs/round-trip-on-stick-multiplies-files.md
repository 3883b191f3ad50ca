# A round trip over a stick multiplied files

**Symptom.** Found by the tester of situations from public reports. Each untouched `put` added another `Readme (2)` to the folder.

**Cause.** `get` noted the item's path, and not the numbered name that it was given.

**Fix.** It notes that name, so the copy counts as untouched.

**Test.** `TestWroteIsToldTheNameThatAFileGot`.

**Left.** Each `get` still adds a numbered copy on the stick.
