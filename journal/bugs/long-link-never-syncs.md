# Two members 2.4 s apart never synced

**Found by** the tester of connections.

**Cause.** A device with no hub and no sign of a member is held again every 2 s, which resets its sessions. A session that it had dialled counted only once the greeting was back, a round trip later.

**Fix.** A finished handshake is a sign of life. It proves the same key as the greeting does, so a thief gains nothing by it.

**What is left.** An unanswered greeting is doubted after 3 s. Round trips beyond that were not tried.

**Test.** `TestMembersSyncOverARoundTripOfSeconds`.
