# The limits of 0.3.1, read again

A known loss or wrong answer leaves the list when it is fixed, or when someone who did not write the proof that no fix is possible accepts it. Keeping both versions is a fix, and so is stopping unharmed and saying why.
A model that had written none of these proofs ran each script, read the code behind it, and looked for such a fix.

The numbers count the bullets in the README of 1f58a3c9: L for losses, W for wrong answers, R for refusals.

## Proofs that fell

| Bullet | The proof | Why it fails | Now |
|---|---|---|---|
| L8, SQLite's `.restore` | It is an order, like `DELETE FROM`, and nothing was concurrent. | A program that keeps its database in memory saves by the same calls, and that is a stale save. Unlike `DELETE`, it can be told from other transactions. | [Fixed](bugs/sqlite-restore-drops-unread-edit.md): both versions stay. |
| L17, `syncfs` | The kernel drops the error. | Only the one in the bell's answer. It reports a page that could not be written. | [Fixed](bugs/syncfs-succeeds-on-a-failed-disk.md). |
| W11, the metered listing | The save is not synced, and the user asked for no fetching. | That holds for a listing. But `get DIR` asks for the files, and it succeeded with one of four. | `get` is [fixed](bugs/metered-device-denies-new-files.md). The listing is a limit: it shows a state that its author had, and `status` counts the rest. |
| R1, `restore DIR` | It names the files, and fails. | In the script's own case it named none, and told the user to give a name. | It names them. |
| R7, a restored admin server | A refusal. | Only a deletion was told the cause. A deactivation got a bare 404, and no line in the log. | It gets both. The backup has no name for the id, so the refusal stays. |
| R8, the overloaded run | No loss was seen. | That is no proof. It missed the ten-minute promise, and nobody knows why. | Still a known issue, as a stall. |

The proof of L8 does hold for what the fix leaves: SQL that deletes rows, and a restore after this device has committed to that version. To keep those rows would take a copy at every change of device.
An encrypted database shows no difference between a restore and an update of all its pages.

## Limits that stand

| Bullet | The fix that was looked for | Why there is none |
|---|---|---|
| L13, a file ahead of its rules | Hold every new file. | It was [built twice](bugs/unpacking-into-used-directory-sends-ignored.md). Any bounded wait loses to a slower script, and an unbounded one syncs nothing. No rule covered the file when it was saved. |
| L13, `git stash --all` | Refuse the writes of a process that has read an ignored file. | That also refuses a compiler that reads `.env`, and `git add` of a file that only Lockbox ignores. A copy under a name that no rule covers is synced by design, as with `cp`. |
| L14, emptied hubs | Take the eviction, and undo it if its admin proves revoked. | An eviction cannot be undone. A serving admin and a revoked one present the same bytes. `refill` exits 1, and names the home that is needed. |
| L15, a root home from before a revocation | Refuse every other admin after a loss. | Nothing in reach has the revocation, or shows that the home is old. So that refusal would never end. |
| L16, a removed hub | A lease, after which a lone hub stops unlocking. Or `remove` demands `--without`. | The hub and the laptop hear exactly what they would if the other hub were down, so a lease locks everyone out in each such outage. Two keepers would need all three for each unlock. A flag leaves the hub running. `remove` says to stop and wipe it, and `evict` said that the files may not be sealed. |
| L17, a thief of the root key | Commit to the next key beforehand. | That is worth having, but it names another secret whose thief wins, and no existing organisation has made the commitment. |
| L17, roles only on hubs | Devices refuse a phrase that a helpdesk has co-signed. | **This stands only while 0.3.1 may be a member.** That release takes the record, so the circle would split. A new log format can close it. It needs two stolen keys, and the threat model says so. |
| L18, harm done by 0.3.0 | Suspend, but never offboard, under a former name from 0.3.0. | Nothing stored says whose those devices are, and real leavers would stay members. The newcomer is shown by a 409 before any harm. The other three are past: a key that was never stored, and bytes that must come from another copy. |
| W8, `VACUUM` with no journal | Exempt SQLite's saves, now that a restore is judged. | Only a first transaction is, and no encrypted one. Both versions stay whole, which is the safe outcome. |

## Refusals that stand

| Bullet | Changes nothing | Fails, and names the cause |
|---|---|---|
| L12, `recover` | The old files stay, and the parcels too. The whole note is in `Recovered from laptop`. | Exit 1: they "need something that neither the depot nor this device has", with both names. |
| R1, `restore DIR` | Yes. To bring such files back could put an old journal beside a database. | Exit 1, now with the names. |
| R2, a unit's missing state | By `TestARestoreDeletesNoUnitWhoseOldDirectoryHasLeftHistory`. It has no script. | `beyond-history`, with the path. |
| R3, a held unit | The file kept its bytes. The half about a unit that the device began was only read. | Exit 1: `busy`, or `built-on`, with the path. |
| R4, an undo across 0.2.1 | Every file is where the thief left it. `restore --at` then gave the earlier folder. | Exit 1: `beyond-history`, with three paths. |
| R5, a locked WAL | The folder stays empty. It works once the program has closed. | Exit 1: its commits "can be read only once SQLite has closed it". |
| R6, unstarted hubs | The home stays locked. `hubs add` warns of it. | Exit 1, with each hub's reason. |
| R7, one bad block | By reading `outage` in `store/index.go`. | "No part of FILE can be read", and what to do. |

## The cut of 0.3.0

[Its claim](cutting-old-releases.md) holds. Between the two releases nothing changed in `replica/protocol`, `link`, `lan`, `invite`, `circle` or `envelope`, and the change in `mesh` sends nothing.
A seal shows that its author runs 0.3.1. A missing one shows 0.3.0 only after that change has been made, and it arrives anyway once that home is upgraded.
So **the cut prevents no loss in a circle with no hub, and removes none that 0.3.0 has already written.**

Evictions were tried with an upgraded device beside one of 0.3.0, and then of 0.2.1. An admin's reached the old device. With the hub stopped for 45 s, an owner's passed each way, and had come when `evict` returned. No file passed.
Once the old device ran 0.3.1 it had the waiting file and its depot at once, and the other no longer named it.

No fault was found in 555aa0dd. It has two costs that its page does not give:

- The old device says that it must be upgraded only in its log. Its `status` calls the other member offline, and in 0.3.0 the depot unreachable.
- By reading, a hub of 0.2.1 that still runs counts as down, so `admin add --role` no longer refuses beside it, and `hubs remove` gives it up. The manual says to upgrade every hub first.

| Changed test | Ruling |
|---|---|
| `TestAnAdminWhoKnowsNoSitesTakesNoOtherHubsWordForAKeepers`, deleted | Accepted. That admin is now refused at the hello, so it is told nothing that it could misread. |
| `TestSitesWaitForEveryHubToBeUpgraded`, deleted | Accepted. The new test gets the same refusal. An old hub among new ones has no peers, and so is like any that is cut off. |
| `TestUnderThePolicyNoDeviceEntersAtAnOldHub`, moved | Accepted. It makes the same three checks, on real programs. |
| `TestOnlyTheHelloOfProtocol1MeansAnything` | Accepted. It expects one more field. |
