# A rescued machine gave up files that the hubs' store gave back

**Found by** a model testing 0.4.0.

**Symptom.** The keepers' store showed empty for a few seconds while a lone rescued machine fetched. Every file left the folder, was called lost, and did not return with the store.

**Cause.** The depot's first "I lack it" ended the search, though an inventory had said that it kept the content.

**Fix.** Such content stays due for a week from that answer, which is as long as a hub waits for its store. It is asked for again meanwhile, at first every 10 s and at last hourly, and `status` has a problem.
A flag in the depot's listing would be exact, but can come after the answer, and a hub of 0.4.0 has none.

**Cost.** If the bytes are really gone, the machine tells of no loss for that week, and the files are listed and unreadable.

**Test.** `TestARescuedMachineWaitsAWeekForWhatAStoreLacks` in `internal/replica`.
