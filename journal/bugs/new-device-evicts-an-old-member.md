# A new device evicts an old member

**Found by** a model testing the fixes after 0.4.0, which does not have it.

**How it showed.** A laptop had admitted a desktop and a tablet, in a circle with no hub. It was lost, and the desktop invited its replacement. `evict laptop --since` there evicted the tablet too, after a warning, and said that a thief had the phrase. So did a desktop that was upgraded after the loss, with hubs of 0.4.0.

**Cause.** A join is early only if [a witness had it in time](../dating-a-join.md). A device dated all that it found at its first start by that start.

**Fix.** A sponsor's offer has its own times, which the newcomer keeps. An upgraded home dates its joins by when its log was last written.

**Cost.** An offer is 40 bytes longer for each join. Earlier releases pass over that.

**Later.** A sponsor of 0.4.0 gives no times, and an upgraded home's are late if its log has changed since the loss. Both are now [only bounds](upgrade-dates-old-joins-anew.md).

**Test.** `TestADeviceThatIsNewerThanTheLossSparesAnOldMember`.
