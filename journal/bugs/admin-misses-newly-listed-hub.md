# An admin missed a hub that it had just learnt of

**Found by** the tester of the operator's tools, in two forms. After `hubs add`, another admin's first command called the new hub absent, and `refill` skipped it.
After the hubs got new keys and empty disks, an open console never refilled them, so an evicted laptop read new files.

**Cause.** A handshake brings the new list, even one that fails. But a round of calls kept the links with which it began, and only a call or a live link started new ones.

**Fix.** A round starts again if a hub has been listed meanwhile, and `refill` if the list has changed at all. A link that fails while none is up has the links follow the list.

**Rejected.** Following the list the moment that it is learnt. The home that removes a hub hears the list back before that hub's answer, and would hang up on it. For the same reason the round that publishes a list is not repeated.

**Test.** `TestAFirstCallReachesAHubThatItLearnsOf` and `TestALedgerReachesAHubThatHasANewKey`.

**Cost.** An admin's first command after a change of hubs asks them twice.
