# The depot at real sizes, read again

A model that had written none of it read the product's code between 9b1f5711 and 15696bd0 against [the rules and checks](depot-at-size.md). What has no test named here was only read.

**Read:** the hub's rooms, worth, loans, withdrawal and guests; choosing, merging, drafts, parts and keys on the device; offers, trunks, runs and the budget; QUIC to the depot, the eager hello and the depot's gate; `storage/chunks` and the long draft.
[Another reading](#the-rest) took a user's quota, progress, the fallback to TCP and what came later. **Not read by either:** the console's other pages, imports, congestion control, and the day's fixes in `rules/folder`.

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

## The rest

Another model read the code from 15696bd0 to 88abd2cf, with a user's quota, progress, and the hub's end of QUIC. It found no loss, false verdict, broken eviction or deadlock. None of these findings was run.

| Found, and left | |
|---|---|
| A chain of differences can cost a turn. | Since no base is sent for an edit that is only history, none is for a current edit that builds on such a one. A third device that lacks the first version has to ask for the last. |
| A stolen admin's home can deny one user a larger quota for good. | It signs a zero with the last possible date, and the smaller of two with one date stands. The usual quota is not touched, and the command says what holds. |
| A larger quota is remembered only for a run. | A file that had begun in parts goes on in parts, if its author restarts before it is sealed. |

| Doubt | Why not |
|---|---|
| A helpdesk, an auditor or a device sets a quota. | The notice parses only with an admin's certificate, at each hub. The one path that takes notices from anyone takes only the root key's policies. |
| QUIC passes by a check that TCP makes. | Both reach `serveMember` with the proved key, after a personal hub's list. A device checks the hub's key before its hello. |
| The move to TCP carries frames past an eviction. | Only a connection is handed over, with nothing on it but the circle's id. The next session passes the gate afresh. |
| A short datagram now reaches the repair code, and panics. | That checks its length first. |
| Progress feeds a verdict. | It is only shown. The notice of work at risk leaves out a draft that the depot holds, and counts it once the depot is out of reach. |
| A file whose parts are withheld, since another device has saved over it, is stranded. | Its author keeps it and does not call it deposited. If the successor is discarded, its parts are due again. |

| Test or check | Ruling |
|---|---|
| `restedOnALie`, for headers | Stands. It needs a verdict whose other holders are all liars, and covers only the past of what they claim, which the threat model grants them. Each lacking header needs its own fault in the rehearsal, and the same mistake with an honest holder fails. It is wider than its seeds, since it does not ask which of those headers the liar has named. |
| `historyUnfit` in `checkIncomplete` | Stands. It excuses a needless "incomplete" on a cache, and only once all that is whole has been taken. |
| `whyOrphaned`, `lostByAllSince` | Stand. Each needs a fault for every part that is gone. |
| `TestADepositTakesOneRoundTripAndOneFsync` | **Had become too loose,** against the ruling above. With three tenths added to the bytes' time, 900 kB could take 252 ms, and takes 209, so a second fsync of 30 passed. The bound is now 228. |
| The tight scenes' wait of two minutes after a refusal | **Was wider than said.** It was for check 9, and put off checks 1, 2, 6 and 7 too, so a small save could take 130 s. Those now also run before it. For 9 it hides a real delay of 30 s, and the user no longer acts within it. |
| Check 4 | Much looser: a harm must show in five plays out of five, so one that depends on timing mostly passes. It is about delay only. A failure of any kind in the play with less quota is dropped. |
| Check 5 | Looser: a checkpoint that is sent at each sitting would pass. No version or content may be. |
| The standby's model | Stricter on access. A promise is now waived only for a believed version that is not whole here once nobody is left to ask or fetch from, and that its user is told of. |
| The load tests of `e2e/hubs`, the lab's and the benchmark's tests, eager hellos in the simulator | As strict. The benchmark now measures a hub's book ten minutes later, which gives a smaller figure. |
| `TestADepotIsReachedByTCPWhileUDPFails` | Stricter: 12 minutes to return to QUIC, from 20. |
