# A wait on a replaced version never ended

**Symptom.** In four simulated schedules of a million, a `put` or `sync` went on waiting although every member had the whole folder. A real command would have timed out with status 3.

**Cause.** The awaited version had been replaced by way of a stub, so the device knew no successor to count in its place. Its one other holder had been evicted. Peers are offered only essential versions, so none had a reason to mention it again.

**What let it in.** Such versions were offered once, at the start of a flow. These became orphans in the middle of one.

**Fix and test.** A waiter that finds itself in that state offers the version to each peer, which answers once it durably holds a replacement. Seeds 20922626, 21148548, 21249697 and 21610185 showed it at 2708319, and pass now.
