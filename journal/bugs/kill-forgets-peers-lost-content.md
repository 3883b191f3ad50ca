# A restart counted a copy that a member had said was gone

**Found by** the tester of the core, in two forms. The other is `full-disk-forgets-peers-lost-copy`.

**Symptom.** A member came back without its content and said so. The only holder was then killed, or restarted on a full disk. It said "Safe to close the lid", passed `sync`, and could leave.

**Cause.** Members' reports are only in the index. A loss that showed in the comparison at the start of a flow was saved 15 s later, and on a full disk never. Nor was an earlier loss saved sooner when an eviction made it matter.

**Fix.** `overcount.go` keeps the versions of which the saved index may count a copy too many. While one of them has fewer than two copies, an empty file says so, and a start that finds it counts no member's copies until they have reported again.

**Cost.** After such a restart every file counts as unsynced until the members have been met.

**Tests.** `TestLostCopyIsNotCountedAgainAfterARestart`, `TestLostCopyIsNotCountedAgainAfterAnEvictionAndAKill`.
