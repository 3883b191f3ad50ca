# A device denied a synced file once its author was removed

Found by the simulator, in seed 7320024029, and once by the outside check.

**Symptom.** A device listed a new file whose bytes it lacked. The author was evicted, and the file left the listing, though it was synced and a member out of reach had it.

**Cause.** A placeholder was listed only while its author was a member. That the device knew of no other copy was taken to mean that there was none.

**Fix.** It stays listed until every member has denied it: all at once, one at a time, or by notes in the depot. With no other member it goes at once, as before.

| Option | Why not, or why |
|---|---|
| Keep what is listed, and no more | The listing is rebuilt after a power cut, as in the seed. |
| List every such save until all have denied it | A new device would list each save that a removed one had ever lost, for as long as one member is in a drawer. |
| Count a member's last report as its denial | A large file's header is reported long before its bytes. |
| Keep what is listed, and have a replay list them all | Chosen. A replay cannot tell which came before the removal. |

**Cost.** While a member is away, a file that a lost laptop never finished sending stays listed, and cannot be read. It can be deleted, and it fails no `sync`. A rebuild of the index lists such files again until the members have answered.

**Tests.** `TestARemovedDevicesFileStaysListedWhileAMemberMayHaveIt`, `TestARemovedDevicesLostFileGoesOnceEveryMemberHasDeniedIt`.
