# A long upload kept later saves from a rescue

**Found by** a model testing rescues on a slow uplink. 0.4.0 has it too.

**Symptom.** While 200 MB went to the depot at 4 Mbit/s, a small edit was called deposited. Neither five minutes nor a sleep added it to the inventory, and a rescue gave the old text.

**Cause.** An inventory used the bulk lane only when no deposit had anything to send.

**Fix.** Names, deposited contents and a little new content pass the deposits. [The reasons](../inventories.md#during-a-long-upload).

**Cost.** An import's names, about 650 bytes a file, share the uplink with its deposits and no longer follow them. A small file that the depot lacks takes one more round trip then.

**Test.** `TestSavesAreKeptDuringALongUpload` in `internal/replica`.
