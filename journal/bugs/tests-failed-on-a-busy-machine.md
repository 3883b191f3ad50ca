# Tests that failed once on a busy machine

**Found by** runs of CI beside other work. In each case the product's answer was right, and the test had assumed a pace. No product code changed.

| Test | Cause | How it was repeated | Now |
|---|---|---|---|
| `TestSmoke`, `TestSmokeInShards` | An emptied device has no membership log, and takes no save until a hub or a member has sent it. It waits 2 s for one. The lab counted the refusal as an error. | Ten emptied devices on starved cores: one save was refused 1 s before the log came. With those devices offline for 5 s, 44 of 383 operations failed. | The lab makes such an operation again, once, when the log has come. None of the 383 fails. A refusal by a device that had its log is still an error. |
| `TestThirdDeviceThatJoinsDuringAnUploadWorksOnOtherNames` | The joiner started before the founder's 64 MB were on its disk. It filled from a report without the two saves, and so had no cause to doubt them. | With 2 s added to each of the founder's fsyncs, 3 of 3 runs failed. Starved cores alone gave 0 of 18. The first failure's message was not kept. | The joiner starts once both are saved. It passes with that delay. |
| `TestARenewalKeepsAnAllowanceThatCameMeanwhile` | To set its scene it asked the hub for the policy, which gives up after 3 s. It probably met the bubbles of the next row. | It was not. | It asks until it has the answer, as does one scene of `TestNoKeyThatWorksWasEverOnTheDiskWithoutTheShare`. |
| Four tests of `shell/device`, in `newOrg` | Under the race detector a bubble leaves the process one processor. Those of `onCampus` ran in parallel with every test on the real clock. | In CI. | They run one at a time. |

**Bubbles elsewhere.** Tests that are not parallel run while all the parallel ones are paused, so only a parallel bubble can starve another test.
Those are in `test/foldersim` and in the users of `hubtest.Run`: `shell/admin`, `shell/clearance` and `shell/hub`. Every parallel test there is a bubble.
`replica`, `shell/link` and `shell/device` have parallel tests on the real clock, and none of their bubbles is parallel.

**What is left.** With three labs under the race detector on two cores, at three times the smoke's rate, sessions timed out and five reads failed for want of a member in reach.
