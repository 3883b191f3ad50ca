# A stop passed over a depot that had yet to answer

**Found by** a model that replayed the earlier case of a stop while a hub refills, after visits between keepers had begun to take turns.

**Symptom.** A lone laptop saved a note, and was stopped while its keeper copied the circle from the others. The stop took 0.06 s and logged nothing, and a rescue had no note.

**Cause.** Two things met. A stop waited only for a depot that had sent its listing, so it skipped one that was being dialled, or was slow to speak.
And a refilling hub then held its first listing for 1.5 s, since the small parcels that it waits for had to wait for the bulk visit's turn. With the second that a device gives a lagging keeper, that is more than a stop has.

**Fix.** A stop also waits while a hub answers and the keepers have not all been tried. That alone saved the note in 1 run of 3, and logged the timeout in the others.
The hub's part has its own fix: no urgent visit waits for a bulk one.

**Cost.** A stop can take its 2 s when a hub answers and no depot does.

**Test.** `TestAStopWaitsForADepotWhileAHubAnswers` in `internal/shell/device`.
