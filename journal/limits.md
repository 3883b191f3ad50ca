# Limits that no design removes

A documented wrong result is still a fault. So each caveat in [the promises](../docs/promises.md) and
[the threat model](../docs/threat-model.md) was put to one question: are there two situations that look the same to the
device, and need different answers? If not, it can be fixed. These are arguments, and nothing here was measured.

## They stay

| Caveat | Why |
|---|---|
| An offline member counts for what it last said | A silent disk and a destroyed one look alike. [The verdict](verdict.md) names it. |
| A stolen member can lie about its copies, or fill disks | It has a member's keys. It could pass any proof of storage and then erase the data, and its saves look like the owner's. |
| The lost device keeps what it held, and opens shared chunks elsewhere | It could have copied the plaintext. Encrypting those bytes again hides nothing from it. |
| Members that have not heard still sync with the thief; so does one restored from a backup | To them it looks like any day offline. The only cure is to stop syncing without a hub, which gives up working offline. |
| A version taken before the eviction stays | It may be the owner's, and have been called synced. |
| Undo cannot trust dates | Offline work and a back-dated change are the same bytes arriving at the same time. Undo lists them. |
| History has a bound | Disks do, and any save may be the last before a theft. A thief's writing cannot push out what was kept. |
| A thief with the phrase can evict through those who have not heard | Each side holds the same proof of ownership. If revocations could be undone, the thief could undo their own. |
| Sides that evicted each other stay apart | Each looks to the other exactly like a thief. |
| A revoked admin's record counts if a member delivers it | Signing after the revocation looks like signing before it. A member that had not heard has acted on it, and members must agree. Demanding a hub's signature would help, but released devices could not check it, and would disagree. |
| An admin with a member's key can act as the owner | That pair is what recovers a forgotten phrase. The key already reads everything. |
| An offline member rewraps late, and a removed one never | Nothing runs on a machine that is off. A removed one is the thief's, or a mistake whose files must survive. |
| Old wraps linger in free blocks, snapshots and backups | No program can erase those. Sealing them under a further key only moves the problem to that key's old copies. |
| Someone who can write to a home can put back an older state | Without trusted hardware, an old disk looks like one that was switched off then. Peers correct it. |
| A save that was never synced goes with its only copy | There is no other. |
| `get`, `export` and downloads write plaintext | That is their job. |
| A flood of connections keeps a listener busy | A stranger must be heard before it can be refused. |

## They were faults

| Caveat | Now |
|---|---|
| Only one version a day of the stolen device's own files was safe | [A flood pushes nothing out](history.md#one-a-day-was-not-enough). |
| Back-dated changes escaped undo in silence | They are listed. |
| "Run the undo again when a device returns" | [The device does](history.md#what-absent-members-bring). |

## They belong to format 1

These can be fixed, but only by changing what a version is or how it is stored.

| Caveat | Needs |
|---|---|
| A thief can claim to have replaced saves that it never saw | Naming a predecessor by its hash |
| A lost link brings an old version back as a conflict; damage or an old disk serves the version before | Headers in a causally closed log, apart from content |
| Sizes, authors and times show on a disk, and chunk sizes can confirm a known file | Padding, and sealed headers |
| A device that rejoins keeps its old wraps until it has caught up | Rewrapping the old index before it is brought back |
| Enough versions make a folder slow for good | Checkpoints |
