# A slow editor carried away an edit

**Symptom.** The journal admitted it, and the tester of known limits showed it. An editor moved a file aside, stalled for 65 s, and wrote it
again. An edit that it had never seen went with the backup.

**Cause.** An unseen version was put back only within a minute.

**Fix.** The process that took it away has no such limit.

**Test.** `TestOwnVacancyOutlastsTheMinute`.
