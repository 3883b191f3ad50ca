# A cut link left a git repository without its objects

**Symptom.** `TestGitSurvivesACutLink` failed once on a slow build: after a cut, `git fsck` on the peer reported a missing blob.

**Cause.** The peer was still fetching a backlog when git wrote a new ref. A save is pushed at once, so the ref overtook the objects. The peer hides such a version for only 200 ms.

**What let it in.** Order was kept within the pushes and within the offers, but not between them. The first response was to rearrange the test so that each cut began from agreement, which would have hidden the fault.

**Options.** Hiding the later version until the earlier arrive fails after a cut, when they never do. Keeping every save behind the backlog would make `put` wait for it. But nobody waits on a save through the mount except `lockbox sync`, which waits for the backlog too.

**Fix and test.** While a peer is behind, saves through the mount join the end of its offers. `TestSavesInOrderNeverOvertakeABacklog` holds it, and the git test is as it was. The new test also showed that a steady trickle of offers could starve the bulk lane's answers, which now share frames with them.

That fix alone left the git test failing about one run in four. A save that was not yet durable when a flow began was missed by its survey, while later ones were seen. A new flow now defers those too, and offers the history behind them. The test then passed 24 runs of 24.
