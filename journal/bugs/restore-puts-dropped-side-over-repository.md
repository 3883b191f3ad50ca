# A restore gave a dropped side the repository's name

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** Later commits left `git log`.

**Cause.** The revived directory was dated now, so it stood first.

**Fix.** It stands where it did, and below a unit that has the name. It comes back in one change, and is listed under the name that it gets.

**Test.** `TestASideThatWasDroppedComesBackAsACopy`.
