# A late rule took a linked file off the other devices after a restart

Found by a model reading the rules for new files. A device that was apart ran `ln synced new.log; rm synced`, and restarted. Another had added `*.log` meanwhile. The file was then ignored here, and only in history elsewhere.

**Cause.** That the link was the last name of a synced file was a note in memory.

**Fix.** The judge also asks history whether a link's first file had left the device with the same bytes, and has been deleted here. Such bytes are no secret.

**Left.** With history off, or if the file has been changed since, a rule can still take it after a restart.

**Test.** `TestALateRuleSparesTheLastNameOfASyncedFileAfterARestart`.
