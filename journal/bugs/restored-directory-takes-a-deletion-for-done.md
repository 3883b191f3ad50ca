# A restored home let a directory take a deletion for done

**Symptom.** Found by a model that tested the fixes to 0.3.0. Someone was provisioned after the server's backup. After a restore their `DELETE` got a 404, which directories count as success, and nobody was suspended.

**Cause.** An id that the home had lost was answered like one that had been deleted.

**Fix.** The records of the deleted are kept for ever, so an id of our own form with no record has been lost. Its `DELETE` gets a 409 that says what to do, and the server logs it. Other requests keep their 404, which is what makes a directory create the user again. A change, such as a deactivation, has the same words with it, and is logged too.

**Left.** The person is not suspended, since the request has no name. An id that held the name would go stale at a rename. A directory that asks with `GET` first may never send the `DELETE`. Neither Okta nor Entra was tried.

**Test.** `TestDeletingSomeoneWhomTheHomeHasLostIsNoSuccess`.
