# A rebuilt index freed what an absent member still lists

**Symptom.** A cache renames a file while it is away. Another device rebuilds its index, or loses its store and is filled again, and deletes the file. Its history then lets the bytes go, which the rename needs.

**Cause.** [The floor](../history-floor.md) goes by the members' reports, which only the index has. No report was taken to list nothing.

**Fix.** The index keeps what the device had when it was rebuilt or first filled, and the floor takes every member to have had that. The set ends the index's state, where 0.3.1 does not look. A purge does not heed it, or nothing deleted could be purged while a member is away.

**Cost.** Until such a member is heard from or evicted, the history of that moment stays.

**Test.** `TestAMemberWhoseReportIsLostPinsWhatWasThereUntilItReports`.
