# The manual's caveats

A documented wrong result is still a fault. So each caveat in [the promises](../docs/promises.md), [the mount](../docs/mount.md) and
[the threat model](../docs/threat-model.md) that describes a wrong result, a loss or a leak was put to one question: are there two
situations that look the same to the device, and need different answers? If not, it can be fixed. These are arguments, and the sorting
is model-labelled. A clear refusal, a stated size and a delay are not listed.

## No design removes these

| Caveat | Why |
|---|---|
| An offline member counts for what it last said | A silent disk and a destroyed one look alike. [The verdict](verdict.md) names it. |
| A damaged copy counts until it is read | Nothing else tells it from a sound one, and it can rot just after any reading. |
| A stolen member can lie about its copies, or fill disks | It has a member's keys. It could pass any proof of storage and then erase the data, and its saves look like the owner's. |
| With a cache, one liar can leave one copy, and two none | Likewise. Asking for more answers only changes how many liars it takes. |
| Ignored files have one copy | That is what was asked for. |
| The lost device keeps what it held, and opens shared chunks elsewhere | It could have copied the plaintext. Encrypting those bytes again hides nothing from it. |
| Members that have not heard still sync with the thief; so does one restored from a backup | To them it looks like any day offline. The only cure is to stop syncing without a hub, which gives up working offline. |
| A version taken before the eviction stays | It may be the owner's, and have been called synced. |
| A thief can replace a version without reading it | It could have read it, and then deleted it. |
| Undo cannot trust dates | Offline work and a back-dated change are the same bytes arriving at the same time. Undo lists them. |
| History has a bound | Disks do, and any save may be the last before a theft. A thief's writing cannot push out what was kept. |
| Two thieves' checkpoint sends files to history on a device that was away | They could have deleted the same files, with the same effect and the same undo. |
| Versions and chains have no bound, and a flood is slow | A survivor must take what another has. [The cost is linear](floods.md) for the floods that are known. |
| A thief with the phrase can evict through those who have not heard | Each side holds the same proof of ownership. If revocations could be undone, the thief could undo their own. |
| Sides that evicted each other stay apart | Each looks to the other exactly like a thief. |
| An admin with a member's key can act as the owner | That pair is what recovers a forgotten phrase. The key already reads everything. |
| An offline member rewraps late, and a removed one never | Nothing runs on a machine that is off. A removed one is the thief's, or a mistake whose files must survive. |
| Old wraps, keys and pieces linger in free blocks, snapshots, backups and freed memory | No program can erase those. Sealing them under a further key only moves the problem to that key's old copies. |
| A copy of a home from before the hub policy, or from an allowance, opens | It opened with no hub when it was made, and nothing can change it since. |
| A sleep that is not announced, or not waited for, leaves the device unlocked | The program does not run. It claims no lock. |
| Keepers that are all rolled back, or restored after every hub has lost an eviction, give a share | They look like keepers after a power cut. [Any hub that remembers stops them](locking.md#snapshots). |
| Two keepers, or the root key, can learn a share; a hub can refuse an unlock | Some set must be able to give it back, and whoever can give can refuse. |
| Someone who can write to a home can hide files or put back an older state | Without trusted hardware, an old disk looks like one that was switched off then. Peers correct it. |
| A restored device, or one that refilled from a stale member, answers from what it has | It looks like a sound device that is offline. Any wait for a newer member has an end. |
| A save that was never synced goes with its only copy, and reads as damaged until all have answered | There is no other copy, unless a member that is out of reach has it. |
| A file, or an old version, whose every copy is lost cannot be read | There is nothing to read. It stays listed so that the loss is known. |
| `put -`, `--replace` and a bare `PUT` replace what is there | The caller names no version that it saw. What goes stays in history. |
| `get`, `export` and downloads write plaintext, and a desktop may keep thumbnails | That is their job, and any program that may read can keep what it read. |
| The network and hubs see addresses, sizes and timing | They carry the packets. Cover traffic would hide the timing only by filling the link at all times. |
| A flood of connections keeps a listener busy | A stranger must be heard before it can be refused. |
| A write that is under five seconds old can be lost in a crash | So it can on any file system, until `fsync`. |
| After a `write` fails, a new or rewritten file is dropped | The program was told. Half a file must not replace a whole one. |
| A rewrite that a crash cut short goes beside the file | Only its program knows whether it was done. |
| `mv` over a file goes by what its parent or siblings read | The kernel says nothing of what a program has seen without opening it. |
| Locks are local, so two devices' databases fork | A device that is apart cannot ask for a lock. Both copies are kept. |
| A reader keeps the old bytes, and `sync(1)` does not reach the mount | The first is what a rename does. The kernel does not pass the second to FUSE. |
| inotify's events merge, and some differ | The kernel makes events only for local calls and for names that it knows. [See watchers](watchers.md). |

## A design could remove these, and they are still there

| Caveat | What it takes |
|---|---|
| A disk shows membership, and each version's author, time and rough size | Sealing the log and the segments under the device's key, as the index is. Sizes can only be blurred. |
| The cuts of a large file can give it away to an evicted device | A new secret for cuts in each epoch. The first edit of each large file after an eviction would send all of it. |
| Compression can leak a secret that lies beside chosen text | No compression, which triples the size of source trees. |
| Bytes that a small edit overwrote stay in their chunk | Sealing such a chunk afresh once the version before has left history, on every member. |
| Damage to a version that missed its mark looks like a save cut short | Making the mark durable before the answer, which is a second fsync in every save. |
| A member can change the ignore rules, and so have files sent | Each device's user agreeing to the change. Until then that device would not sync what the others expect. |
| A sleep just after a lock is confirmed finds the keys in memory | Confirming from the new process, with logind's delay carried over to it. |
| A home's share never changes, so keys from an allowance open later copies of that home | New keys at the end of each allowance. |
| A revoked admin's record counts if a member delivers it, and their enrolment if no hub has heard of it | A hub's signature on each. Devices of the first release could not check it, and would disagree about the members. |
| A thief's cuts of carriers, and one chain for each version, still cost more than linear time | See [floods](floods.md#what-is-left). |
| A directory's implicit times and some inode numbers change at a restart | Storing them on the device. |
| Times outside 1678 to 2262 are clamped, and owners and access times are not kept | Wider fields, and more of them. |
| Moving or changing a hard-linked file can turn a conflict copy under another of its names into the original | A rank for each name, in the format. A file has one, so winning one name can win another. No bytes are lost. With `-seeds 2500`, `TestHonestDevicesInAnyOrder` shows it in seeds 742, 1422, 1985 and 2102. |

## These were faults

| Caveat | Now |
|---|---|
| Only one version a day of the stolen device's own files was safe | [A flood pushes nothing out](history.md#one-a-day-was-not-enough). |
| Back-dated changes escaped undo in silence | They are listed. |
| "Run the undo again when a device returns" | [The device does](history.md#what-absent-members-bring). |
| A thief could claim to have replaced saves that it never saw | A header names what it replaces by hash. |
| A lost link brought an old version back, and damage served the version before | [Headers are a causally closed log](causal-log.md). |
| Exact sizes showed on a disk | They are padded. |
| Enough versions made a folder slow for good | [Checkpoints](checkpoints.md) forget them. |
| A thief's deletion that a fork had repeated lost its author | [The repeat names it](security-review.md#what-the-second-review-left). |
| A thief could hide a fork under a checkpoint | [Members compare ids](checkpoints.md#a-fork-under-a-checkpoint). |
| A version that nobody has stopped checkpoints until all members were online | [It is listed as pending](checkpoints.md#versions-that-nobody-in-reach-has). |
| Many versions of one name, and deep or merged directories, cost quadratic time | [They are linear](floods.md). |
| Ignored files kept their keys when a home joined again | They get new ones. |
| Keepers that were rolled back gave out an evicted device's share | [Other hubs' marks expose them](locking.md#snapshots). |
| A device that rejoined kept its old wraps until it had caught up | It first wraps the old index for itself alone. Today's table would not do: the index may be of another circle, and each eviction would mean doing it again. A segment that its keys do not open is left, since the right keys may be put back. |
| If the header of a newer version was damaged, a device that rejoined brought back the older in silence | Its mark counts as damage until `verify` has told of it. Treating it as any lost header would not do: those are given up seconds after every member has answered, which is silence again. |
| The root's mode and modification time changed at a restart | The home keeps them. |
