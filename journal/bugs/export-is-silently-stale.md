# Export wrote old versions without a word

**Found by** the tester of upgrades.

**Symptom.** A server had heard of 300 edits and fetched few. `export` wrote the replaced versions, and exited with 0.

**Cause.** The last whole version stands in when no holder is in reach, and `Incomplete` counted neither those nor versions that wait.

**Fix.** `Stale` names such files under the exported path. `export` writes what it has and fails, and `init --new-circle` warns. Saves that were given up, or that only a former member had, do not count, or a home could never export cleanly again.

**Test.** `TestSalvageNamesTheFilesThatAreOld`.
