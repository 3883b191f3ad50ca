# Put skipped an edit whose first save had been lost

**Symptom.** Found by the tester who checked a record of clients' requests. An edit was put with no peer online, and the store was
then lost. The same `put` called the file untouched, and advised a `get`, which overwrote the last copy.

**Cause.** The note outlasted the version, so a folder that had gone back passed for one edited elsewhere.

**Fix.** A note says whether its put reached a second device. If not, an untouched file is skipped only if the folder or its
history has those bytes. Asking history for every note was rejected: after 30 days each stale copy would come back.

**Test.** `TestPutSavesAgainWhatWasLostBeforeItWasSynced`.

**Cost.** If such a save was replaced, and has left history before the next `put`, that makes a spare conflict. A synced save
whose two holders are both lost is still skipped.
