# A hub with a new key kept pieces that fitted nothing

**Symptom.** Found by the tester of hubs. Two hubs were given new keys and started on their old homes. No sleeping member could unlock, and `restore-shares` found nothing to do.

**Cause.** A piece is a point at the hub's key, and its file did not say which key.

**Fix.** The account's field for the hub, which was stored empty, now has it. Older files go by their list of keepers. A piece for another key is dropped, and its ticket kept.

**Test.** `TestHubsWithNewKeysAreGivenNewPieces`.
