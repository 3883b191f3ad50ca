# The console asked again when a warning had gone

**Found by** `TestConsoleShowsRisksAndOffboards`, which failed once on a busy machine.

**Cause.** [A form had come to rest on its warnings](evict-acts-after-warnings-changed.md), all under one mark. In the test a new device took the second copy of a file between
the page and the button, so a warning went, and the mark changed. That is read from the page that the failure printed, which had no warning left.

**Fix.** Each warning has a mark of its own, and only one that was not shown stops the button, as in the commands. The test is unchanged.

**Test.** `TestOnlyANewWarningMakesAFormStale`.
