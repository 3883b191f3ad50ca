# The lab's verdicts on a whole fleet

The whole fleet failed five checks on 0.4.0, and no violation was a wrong answer by the product. Four came from the lab itself. Meanwhile the real fault, evictions that were ten minutes late, failed no check at all.

| It said | Because | Now |
|---|---|---|
| A depot answers an evicted device | It dated an eviction from the start of the attempt that worked, up to 20 s early, and took `pending` for done. | The admin asks until the eviction is accepted, and records that. Hubs are held to it from then. |
| Evictions are seen in 14 s | It timed them from that attempt, 400 s after they were due. | `accepted` and `seen` count from when an admin's eviction was due. |
| A deposited write is lost | A `recover` that had reached no depot counted as one that had found nothing. | The device tries until the run ends. If no depot ever answers, the hubs' disks are searched for that author's parcels. |
| A member cannot read a chunk | It stopped a dormant device, and often its holders, before the content had come. | Setup and settling wait for content that a member has. |
| A save never syncs | Nobody watched a save once its author was killed. | It counts from when it showed on another device. |

**Why this is no looser.** A later end to an eviction excuses more, so a new rule fails any that takes over a minute while the admin reaches the hubs. That alone would have failed the run for the right reason.
A recovery that a depot answered is judged as before, whatever it said. One that none answered still fails `kept`, and the search only gives it its right name. It goes by author and recipient, since a hub cannot say which write a parcel has.

A second reader found the first version looser in two ways. It excused an unanswered recovery, so one parcel covered all of its author's lost deposits. And any one hub that was down excused a slow eviction. Both are closed.
The excuse that replaced it was still too wide: any two hubs in different sites excused every circle. The lab now records a circle's keepers, and only those count.

A second new rule fails a device that waits a minute for any log. Two such devices had equal logs, and so passed, or failed by chance when one got the real log first.

**Why it never settled** is still not known. One guess is that 80 shards never all answered within the same five seconds, so a shard's last answer now stands for eight. The lab names what it waits for.

**Not chosen:** to ask the starved device what its depot lists. It was the one that could reach none.
