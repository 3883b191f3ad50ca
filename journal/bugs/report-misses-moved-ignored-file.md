# The report on ignored files could miss a directory that had just moved

**Found by** `TestReportFollowsTheFolder`, which failed in about one run of ten on a busy machine.

**Cause.** The background work that keeps the ignored files' directories in step clears its flag as it begins. A report in that moment found nothing pending, and looked at the directories as they had been.

**Fix.** The report also waits for work that has begun.

**Test.** That one.
