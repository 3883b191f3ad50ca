# The folder was mounted beside the path that was given

**Found by** the tester of situations from the field.

**Symptom.** With a relative link below another link, `up --mount` made and mounted another directory. What was saved at the given path was in the clear, and never synced.

**Cause.** One link was read, and its target joined to the parent as text. A link to a link failed, and the test for "inside the home" was on text too.

**Fix.** The mount point and the home are both resolved one name at a time. `filepath.EvalSymlinks` would not do: the last name may be missing, or be a dead mount.

**Test.** `TestMountPointIsWhereItsLinksLead`.
