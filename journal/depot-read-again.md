# The depot at real sizes, read again

A model that had written none of it read the product's code between 9b1f5711 and 15696bd0 against [the rules and checks](depot-at-size.md). What has no test named here was only read.

**Read:** the hub's rooms, worth, loans, withdrawal and guests; choosing, merging, drafts, parts and keys on the device; offers, trunks, runs and the budget; QUIC to the depot, the eager hello and the depot's gate; `storage/chunks` and the long draft.
**Not read:** a user's quota, the console, what progress shows, imports, congestion control, and the day's fixes in `rules/folder`.

## Found

| | Outcome |
|---|---|
| At a keeper of 0.3.1 a draft was called deposited. It gave way once that keeper was upgraded. | [Fixed](bugs/draft-passes-for-sealed-at-an-old-keeper.md). Neither the model nor the simulator has keepers of two releases. |
| Nothing tested the pin that keeps a long draft's chunks once its mount has stopped. | It holds. `TestALongDraftOutlastsACollectionAfterItsMountHasStopped` gets other bytes without it. |
| Nothing tested that a replica takes a rename over a file, or a cut to half, for a change that may not pass a slow save. | It does, within one run. `TestWhatTakesBytesAwayDoesNotPassASlowSave` fails all three ways without that. |
| An eviction used to reset a keeper's connections for that circle. What a trunk has queued now still leaves, with the removed device's slips. | Left. It goes only to another keeper, was sealed before the eviction was seen, and is refused by one that has seen it. A keeper that has not could hand it out, as it could a moment earlier. |

## Suspected, and sound

| Doubt | Why not |
|---|---|
| A sealed parcel goes with a base, a loan or a withdrawal. | Its standing is spread over its bases, nothing displaces that worth, and a withdrawal is taken only while the parcel could give way. A removal ranks every parcel again before the book is next used. |
| A deposit rests on a holder that a mark only names. | A device relies on no parcel of its own that names one, and merges none that a deposit rests on. |
| A key or a slip is made for a removed device. | The sealer and the session last one epoch, and no key goes to a device that has been removed since its parcel was sealed. Frames that wait at the depot's gate are dropped with their connection. |
| A keeper answers an offer before its fsync, or a cursor from before a crash hides a change. | Answers wait for the book's ticket. A cursor beyond what the restarted book has gets a whole listing. |
| Offers deadlock with visits. | The locks go account, passer, trunk, and a trunk's reader waits for no account. |
| A long draft rests on a base that a cache never fetched. | A write first fetches all of its file. |

## Changed tests

| Test or check | Ruling |
|---|---|
| Moved names in replica's and fetch's tests, `measuredStore`, `line`, the mutation of `Tend` | As strict |
| `TestSmallEditOfALargeFileSendsLittle`, `noteDeposited`, `world.restart`, `TestTheRoomThatIsOfferedIsGiven`, `MergeAt` in the simulator, and added assertions | Stricter |
| `TestOnlyWhatTwoMembersHaveIsDropped`, `TestAFileThatNoDepotCouldHoldIsNamed`, `notesBehindAVideo`, `TestADiscardLetsNoHeldUpChangeTakeEffect` | As strict. Only the way into the same state has changed. |
| `TestAParcelAheadOfItsCommitIsNoCopy`, `TestNamesComeFirstAndAReadFetchesAtOnce` | As strict. Their files grew so that the chunks do not come unasked. |
| `TestAFullDepotRefusesAndEmpties` | As strict. The second file is no longer called deposited, by rule 4. It must still be read, and a third must be deposited. |
| `TestAFullDepotRefusesAndSmallSavesGoOn`, `TestALargeFileIsPassedOnAsItComes`, `TestADepositTakesOneRoundTripAndOneFsync` | Looser on bytes or time, and as strict about data. The first still allows nothing to be sent in vain beyond 100 KiB. |
| "Content due at the depot, and not in stock" | Looser: it passes any content that is here and was out of stock at the last plan. It guards bookkeeping, and content that is not here still fails it. |
| `followsABaselessEdit` | Stands. It excuses only a new check, of delay, as the model does. |
| `passedASlowSave`, with `waitsForASlowHeir` | Stands, and is wider than rule 7. Once a quota has been small, it excuses passing any undeposited save over 4 KiB, whether or not that would have fitted. It would also excuse a rename over a file or a cut, which the new test above now covers. It excuses only order, never a loss. |
| The case of one cut reply from the bucket | [Retired](retired-cases.md). Its replacement spoils every second reply, though not through the S3 library. |
