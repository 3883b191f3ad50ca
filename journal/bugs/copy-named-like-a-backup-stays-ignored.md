# A copied `y~` or `notes.tmp` stayed ignored

**Found by** the tester of the mount.

**Symptom.** Under a rule such as `.*` or `*.tmp*`, `get` onto the mount left `y~` ignored, though no rule covers it. Under `.*`, rsync did so with `notes.tmp`.

**Cause.** The rule covered the temporary name. The rename to a name that ends in `~` or `.tmp` then passed for an editor's backup of an ignored file.

**Fix.** A rename from a working copy's name to that of its own file is no backup.

**Test.** `TestTemporaryNameOfACopyDoesNotGetItIgnored`.
