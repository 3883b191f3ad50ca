# On Windows, `put dir\.ENV d/` sent a file past the rule `.env`

**Found by** a model testing under Wine.

**Cause.** The disk finds `.env` under any case, and `put` named the file as it was typed. Rules tell cases apart.

**Fix.** A file that is put into a directory gets the name that its own directory lists. A full name in the folder is taken as it is given.

**Test.** `TestAFileIsPutUnderTheNameThatItsDiskLists`, under Wine.
