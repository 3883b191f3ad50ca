# An open file ended up ignored

**Found by** a model testing the fixes made since 0.4.0.

**Symptom.** A program renamed each `download.part` before it closed it, and only the first was synced. And a rule that came while a recording was open made that ignored at its close, and deleted its copy on the other device. If a rule covered the name of a rewrite's copy, `sync` put the part in the place of the whole version.

**Cause.** A new file has no version, so its side was chosen at the close. In the first case a name that had just been used made it count as a rewrite, whose rename moves only the mount's node. In the second nothing asked whether its copy had left.

**Fix.** An ignored file is saved before it is renamed. A file whose copy has left is synced, and its version says that no rule may take it, which also holds when the device meets the rule later. Likewise the copy of a synced file is synced.

**Cost.** None known.

**Tests.** `TestEachOpenFileThatIsMovedFromAnIgnoredNameIsSynced`, `TestNoLaterRuleTakesAnOpenFileWhoseCopyHasLeft`, `TestASyncSendsARewriteWhoseHalfARuleWouldKeepHere`.
