# Every change, release by release

[The changelog](../CHANGELOG.md) has each release's upgrade steps and main changes. These are the full lists, as they were written at the time.

## 0.4.0

### Rescue

- **A replacement laptop gets in with no other device on.** `lockbox rescue`, or `lockbox open`, takes the owner phrase and a helpdesk's approval. It gives every name, pinned and recent files, and with one device all that fits. The lost laptop's work is taken up to a time that you give.
- `status` says whether a rescue would work, and what the hubs keep for it. `admin devices --no-standby` lists who has none. Hubs store about three times as much, and an import of small files uploads 13% more.
- `admin evict --standby` refuses for someone with no device left, unless `--forgo` is given.
- `evict --since` also evicts what a lost device has admitted since.

### Laptops and company services

- **Under NetworkManager, the last changes and the word of a lock leave before the network goes.** If they cannot, you are told on waking. A program that saves when it is warned of a sleep gets 2 to 3 s to finish, and one that waits for a file holds up no lock.
- The packages hold a sleep for up to 30 s, until a locking device has erased its keys.
- The packages make `/etc/lockbox`, and `lockbox unlock` works on a home server. On Windows, moving a file that is not here over another fails as busy while it is fetched, and no longer stops the drive.
- Sign-on works with a provider that gives `email` only through UserInfo, or wants a client secret. Both need the laptop upgraded too.
- A refused proxy password is tried three times in a working day. A bucket may have a virtual-hosted address, or a path in its endpoint. A list may have a line break in a quoted cell.
- The page and the console offer fewer buttons that would be refused, and show no raw errors.

### The depot

These need this release on the hub. Parts need it on both devices too.

- **Devices reach their depot by QUIC.** With 0.4% of packets lost, 20 MB is deposited in 2 s, from 25 to 80. A hub spends 1.5 to 3 times the CPU for a byte, and about 52 KiB for each connected device. Blocked UDP and proxies get TCP.
- A device that wakes has the newest small file in two round trips. Up to 256 KiB come unasked, but not to a cache or a metered device. With sites, one whose hub dies has another in about a second. One that is saving leaves a frozen hub within 4 s, and a line of 64 kbit/s gets there in the end.
- **A file of any size crosses between devices that are never on together,** in parts, at nearly a quota for each turn. It is not called deposited meanwhile. A device with a `--cache-size` takes no parts.
- **A full depot lets go of what matters least,** and never of a deposited file with one copy. A spare that stays off no longer keeps new files out. Each device has a 32nd of the quota to itself, for names and small saves, so each beyond two can take a circle over its quota by that much.
- **A device sends only what fits.** A copy of a synced file goes unasked once, and a large one only for a device that has been on in the last 30 days.
- **A file that is saved often goes as drafts,** once its versions take a sixteenth of the quota. A draft can be collected. It is not called deposited until the next hour, a sleep, a stop or a command that waits.
- A large file that is saved by renaming a new one over it sends only its changed chunks. Small parcels that wait for an absent device are merged, and a start does not read old ones again.
- A new device gets what you have pinned or tried to open first, and lets the depot drop what a lost laptop left for a spare.
- `status`, `sync`, the API and the page give a long transfer's total, its share done, and the time or sittings left. A notice comes once work has been only on this device for ten minutes.
- `admin devices --at-risk` lists such work by its age, so hubs now see that age and size. `admin quota` gives one user more room. Both are in the console and the API too.

### Files

- **A device that wakes catches up before it answers.** With nothing in reach, reads wait 10 s, and 33 s once in a restored home.
- **A part of a long copy is never given as the file,** if both devices are upgraded. An open log can be unreadable while its newest content is out of reach.
- **Whatever replaces another device's unread bytes leaves a copy,** outside any unit. That costs one spare copy for a `mv` over such a file, and for SQLite's `.restore`. `get` keeps the edits in a local copy that has been moved.
- **History has a floor.** Outside units it also keeps what an absent member still lists, so each can hold one old copy of the folder until it returns or is evicted. Only a purge or a full disk overrides that.
- **A unit's state that fails its seal is named `(incomplete)`,** and never takes the name. Any device refills a directory that was moved while another deleted it. A second move brings back nothing that was deleted there earlier. A deleted unit stays deleted, and a new circle keeps a side that had yet to show.
- **An undo goes on whenever more of the thief's changes come,** by any route, and keeps other members' work. `status` lists what it could not take back.
- `put` heeds an export's list of ignored files, and rules that `get` has set aside. `get DIR` on a metered link fetches the files that are not listed yet. `syncfs` fails if the disk has.
- **The version that a deposited edit builds on outlasts a full disk, its age and a cache.** So deleting a shared file of over 128 KiB on a full disk frees its room only once the other members have been on, or at `history --purge`. With a single hub it is enough that the hub has the deletion.
- A device that starts or wakes on a full disk refuses the names that the depot has changed. After a waking, a path opens nothing through a moved directory or an old symbolic link, which costs each use of a link one request.
- Rare faults are fixed in which a deleted file or an earlier version came back, a change of name or mode was called deposited ahead of its bytes, a restart called a save synced or showed saves out of order, a large file that was read while it was collected stayed absent, or `recover --discard` refused for good.
- While large files are being sent, a small save is passed on ahead of them. Passing it on can take half of a device's uplink.
- Listing a very large directory no longer stalls the mount. On Linux a repeated `put` does not read unchanged files, and a long rewrite on the mount is sent as it is written.
- A device that has yet to get the folder deposits what it saved before a restart. Deleting a file of which only the start has come no longer lets it come back.
- `put` and `get` of many small files take about 40% less time. A large download needs under 1.1 times its size on the disk, not twice. Deleting a large file ends its upload on a metered link.
- A transaction over attached databases is never half committed. A bare repository that is made again syncs its `config`.

- What a program has written through a mapping is sent before a sleep. An empty new file that has been closed outlasts a kill. A directory keeps a time that was set while a new file in it was open.
- A second local copy that is new to the device no longer replaces the first one's edit, if a command has read the path. An export's ignored files stay ignored if `put` or `cp` brings back any part of it.
- An undo no longer sets your later work aside for a thief's changes that cancelled out, and its list agrees more often with what it does. A unit's copy that is edited to equal the unit goes. A deleted unit that comes back shows all at once. One that was trashed and put back, while another device changed it, keeps both sides.
- A metered device that opens a file and gets its earlier version asks the depot for the new one. A lone device that dies as it admits another no longer leaves the newcomer waiting.

### What you are told

- **"Deposited" is worked out on a stand-in for the other members,** so a missing fact delays it. A few verdicts come up to a second later.
- `sync` waits for what the circle's other hubs hold, and fails while a leaver's deposit awaits `recover`.
- Every way to evict warns of the same losses. Deposited work is not called the only copy, nor an upload under way safe.
- `status` does not call a depot that is turned off ready, nor a device safe whose full disk refuses the others' changes.
- A `sync` that finds lost saves prints every path, and the API gives them as `lost`.
- `service install` returns once the device answers, or fails with the cause.
- The page's lists for Recover, Undo and Restore have one row for each repository.

### Hubs and admins

- **Two hubs' depots use four connections, not hundreds,** and a small save is at the other sites in half a round trip and a sync.
- **An overloaded hub serves evictions first,** in a tenth of the time, and keeps its devices. Small saves there take half as long again. Devices that are short of CPU hold back new connections, and so recover.
- A device starts with about half as many waits for its disk, so it holds an eviction sooner. On a slow disk it rests between snapshots of its index.
- A hub reads a large file from its bucket with one request for each 4 MB, and scrubs the bucket weekly. One bad reply fails no read. It may use 256 MiB more memory during uploads.
- A hub that holds deposits never denies having a depot, and refuses new ones during `hubs remove`. It takes what the circle's other hubs hold though the size has since been lowered, within 10 GB.
- After the hubs have lost their disks, devices that are lost together can be evicted by name from one list.
- Hubs check an enrolment's issuer at every session, and a sign-on is listed before it is answered. That takes 20 to 60 ms, and more late in a large rollout.
- An approval needs half of the hubs, and a refusal is confirmed once more than half have it.
- A suspension withholds an unused release. Last contacts outlive a hub's crash. `admin locks` says `unknown` about the last 30 s of a laptop that a hub merely lists as online.

## 0.3.1

These are fixes to 0.3.0, whose homes open as they are. To upgrade:

1. In an organisation, upgrade the hubs first, and any program that checks audits.
2. Run `lockbox admin refill` in the root key's home, and then in each admin's.
3. Upgrade and restart each device, all of a circle's together. [Installing](../docs/install.md#upgrading) has the details.
4. If you have ever run `service install`, run `lockbox recovery-key` again, and keep the new key.
5. Run `lockbox unignore` on any files of a program's store, or `svn copy` directories, that `status` names.

Importing 5,000 small files takes 25 to 45% longer than in 0.3.0. Single saves, large files and rewraps [show no cost](cost-of-the-fixes.md#the-fixes-since-030). Other costs stand with their fixes, and most of those were not timed. [The README](../README.md#known-issues) lists what is still wrong.

### Units

- Putting the same large unit on two devices apart, or killing such a `put`, no longer starts endless writing; homes that were doing so stop once upgraded.
- A unit that is made by one move or command conflicts as a whole from the start.
- A directory now stays a unit until it is deleted, even if its marker goes; to make it plain, move its entries into a new directory. Upgrade every device before you remove a marker, or rename a bundle to a plain name.
- A deleted repository no longer takes the name from a commit or a fresh clone, and `git status` does not bring part of it back.
- A side of a conflict that comes through the depot or `recover` shows without its author; if it cannot, `conflicts` and `status` (`awaited_sides`) name the device that it waits for. Each version in a unit grows by up to 26 bytes (field 33, which 0.3.0 ignores).
- A change to a unit that has lost a file no longer replaces a sound copy.
- Other devices' conflict no longer swaps a repository under a running program.
- Keeping a unit's conflict copy on one device outlives dropping it on another.
- A directory that is moved while another device deletes it gets its files back from the mover's history; at the upgrade this can also bring back files that were lost so earlier.
- restic repositories are units; upgrade every device that writes to one, or its changes may become conflict copies.
- Work apart no longer merges file by file after eight other devices have written; a device that far behind may get a spare conflict copy.
- A side that changed only modes or attributes is kept, and `git status` with Git LFS makes no conflict.
- The manual's steps for a git conflict fetch submodules and commits that are on no branch too, and delete nothing.
- A save or a deletion no longer enters a unit that another device made meanwhile.
- Another device's change to a unit shows only if the result matches its author's seal. Otherwise it waits, listed by `conflicts` and the page, or both sides are kept. So a device that is rolled back to a snapshot no longer merges a unit with work that it has forgotten.
- `verify` compares each sealed unit, names those that differ (`unsound_units`), and then exits 1.
- A unit's save that was lost before it synced no longer comes back unreadable, in a conflict or after `join`.
- A side that only made and deleted files, as vim does to view one, makes no conflict, unless the common state is from 0.3.0.
- `recover` no longer destroys a deposited change to a unit, or leaves broken copies of it. A removed device's half-sent change stays on disk, hidden, until the depot and all members are in reach at once.
- Hard links outlive a unit's conflict, and pins follow a move into or out of a unit (tagged field 41, of 16 to 64 bytes).
- A `git status` made apart leaves no conflict copy of the index, and a moved repository is not left with only that.
- A move into a unit shows at once on other devices, and they agree on the name of a unit's conflict copy.
- A unit that another device ends while this one copies it no longer gets a partial or empty copy.
- A save no longer lands in another device's unit of the same name, and a unit no longer merges with a conflict copy of its name.
- A side of a conflict no longer lacks a file that a program elsewhere had open. Sides that lack one are not mended.
- Marking a project and deleting or trashing it no longer breaks a repository in it that another device changed. A directory that is made where a marked unit was deleted is a new one, so use `restore --at` for the old files.
- Beside an upgraded device, what 0.3.0 deletes or edits in a unit that has lost its marker or its name stays done (tagged field 50).
- `init --new-circle` keeps a unit's conflicts listed.
- A unit that one device moves while another deletes it comes back all at once, with the right index.
- No conflict copy with only an index, or with one file from before the marker. A held conflict copy does not merge with another unit.
- An undo brings back no index of a deleted repository. `restore --at` judges rightly where a side came from.
- A device that joins shows the files of a directory that was once a unit. One that hid them shows them after the upgrade.
- A device that joins adds no copies to a settled conflict of nested units.
- A repository's index from one side of such a conflict no longer enters the other side, or becomes a copy of its own.
- A program that opens a unit's file just as the sides of a conflict change holds the side that has the name. Such an open can fail with `ESTALE`.
- A power cut no longer drops the copy of another device's side, which takes one more commit.
- A deleted repository does not come back when a device joins or wakes, after a conflict with two equal sides.
- A deposited commit survives the loss of its author's content while the hub is down. What follows a lost save in a unit now waits for a hub.
- `recover` brings a repository back whole though it was deleted here before a restart.
- `restore --at` keeps a moved unit one, though it has lost its marker. Late saves in a new unit are not copied one by one.

### The depot, and what is called safe

- A save is called deposited only if another device could show it: a member that has not reported counts for nothing, and an edit counts only with the rest of its file.
- A circle's second device, or a replacement for the only other, is deposited for from its join on, and a device that has rebuilt its index may deposit its headers again.
- `--wait deposited` ends for a large repository, and for a file that is saved many more times.
- `recover` takes files that follow a checkpoint, and fails naming a save that never arrived and the changes that wait for it.
- A cache no longer has the depot drop a lost laptop's saves that were overwritten or deleted: run `recover` there before `restore --device`.
- A circle with thousands of starts notices lost disks and fills new devices through the depot; upgrade all its devices, since 0.3.0 cannot read its longer notes.
- `status`, `sync` and `verify` tell of changes that no member could give back, also after an eviction or a join, until `verify` has failed for them once.
- `evict` warns if this device has not heard what its target holds.
- `leave` refuses on a paused device, first collects deposits that no other device can open, and ends beside a program that keeps saving, whose last saves then fail.
- `history --purge` keeps, and counts, a deleted file that an absent cache may have renamed.
- `sync` no longer fails for good over a file that was renamed and deleted in a repository; affected homes heal at their next start.
- A new device fills through the depot even while another member that lacks the files is on.
- A rename is no longer undone when its file's first author is evicted, and a repair no longer lists a lost file again.
- A restore on a cache fetches its file first, a start marks no unsynced save as synced, and a depot session no longer spins.
- A hub no longer forgets or deletes deposits after a wrong or slow listing, a start at the wrong endpoint or a passing read error, and takes them back when they return; this uses one spare bit in its books.
- Damage to a depot's journal or books costs only the damaged block, and is logged; books take about 38 bytes more for each change.
- `admin hubs remove` waits until each other keeper that can take the hub's deposits has them, which may add 1.5 s to a change of hubs.
- `adopt` collects deposited edits and replaced saves from the hub that it gives up, on a metered link too, or warns.
- A personal hub that has been given up only sends devices on, and carries no more files; upgrade it before you move.
- A device that was away for a month no longer has the depot drop changes that follow work which is yet to be recovered.
- A device collects from another keeper if its own lacks what the others hold.
- An upload that has stopped gives up its room in a full depot, and may then have to start afresh.
- A hub leaves room to record collections and to take small saves, so a small disk holds fewer deposits.
- Caches and devices with half-full disks fetch the replaced versions that wait for them in the depot, so that it empties; that costs the download.
- A new cache gets its files through the depot, once it and a member that has them are upgraded.
- After a start, a sleep or a break in the connection, reading a file whose edit is still on its way fetches it and waits, on the mount and with `cat`, `get` or `pin`, on a metered link too. That can fetch all that its program saved before it. Its directory lists meanwhile.
- A metered device fetches later saves in what it has pinned, even if they have one copy or make a new repository. It also fetches all that their program saved before.
- `recover` ends on a metered link or a half-full disk, and such a disk takes a deposited save whose successor never came.
- A starting device no longer takes a slow depot for a silent one.
- With no hub, a device that starts or wakes waits for members' news for up to 2 s, or 5 s if one answers a dial and has yet to give its log, where it waited 0.5 s. Beside a frozen member, a start answers after 5.4 s, and not 3.5 s.
- `recover` copies whole saves that wait for one which never came to `Recovered from NAME`, takes members' saves that the removed device carried whatever `--before` or `--discard` say, and ends after a large move. `--discard` fetches the deposits first.
- `sync` passes over, and names, a member whose disk hangs. That takes 30 s.
- `leave` ends beside a program that rewrites a file faster than the link carries it, whose saves then fail sooner.
- Nothing counts as deposited once its hub says that it has no depot.
- The warnings of `evict` and `leave` count no copy that cannot show. `status` no longer calls a synced deletion unsynced, nor the folder empty while a member is offline.
- A device no longer hangs when one member lacks earlier changes and another is metered.
- A change is not called deposited while it follows a save that only its author has deleted or given up.
- A restart no longer takes back the rename of a file whose bytes have not come.
- Nothing stays deposited for a member that has since joined again, or while it would wait there behind a deleted directory.
- `recover` no longer stops at a change whose content another member deposited. `--discard` no longer lets a change that it drops take effect, except on devices that have not been upgraded.
- "Last heard from" counts heartbeats.
- A metered device fetches a name that it does not list yet, if you ask for it, with all that its program saved before.
- Offline, a file no longer reads as its earlier version beside a later save of the same program. That read now fails.
- A save is not called deposited on the word of a member that has said that it lost its disk, before a waiver that it needs, or as a difference from a renamed file's bytes that are nowhere.
- A save whose parcel a hub has lost takes effect if its bytes come with a rename or a link.
- On a cache, `recover` no longer succeeds while the work stays left. The cache can be over its size until that parcel goes.
- A deleted file stays in history past its 30 days, while there is room, if a cache that may have renamed it has yet to hear of the deletion.
- A moved directory is not refilled twice, and gets no file back beside its own later edit.
- On Linux a cache drops its copy only once others have read theirs from the disk, and not from the kernel's memory.
- A change is not called synced while a report of over 8,192 parts is arriving from an upgraded member.
- An undo of content that is elsewhere is called saved only once a power cut cannot hide it, which takes one more fsync.
- A change is not called deposited behind a deletion that would wait on the other devices, on a header whose successor a member has yet to make durable, or as a change of mode without its bytes.
- A synced save does not wait again after a restart that follows a rewrap or a power cut.
- A device that joins again keeps a file that it was serving in the place of one that was saved by deleting and writing anew.
- Files whose holders have all lost their disks no longer count as incoming for ever.
- Two lost devices that worked by turns need one `recover` each, and the first names the other.
- A moved directory gets no old file back beside its mover's own edit, after the mover was put back from a backup.
- On a metered link, a pinned file that is deleted and written anew, as by `git checkout` or tar, is fetched. `sync` waits for a file that has just been saved under a pin, which costs up to 200 ms.

### Restore, undo, `get` and `put`

- `restore --at` and an undo take a repository or other unit back whole, also across a conflict, a deletion or a large `put`, or else leave it alone, name it and fail. Scripts may meet the new actions `built-on` and `busy`, and `beyond-history` now names the unit and not its files.
- `restore --at` no longer removes a file that it cannot put back, and lists the conflict copies that go; planning it takes at least twice as long.
- A repeated `restore --at` or undo waits for the earlier try to sync.
- An undo no longer deletes files that were hard-linked before the upgrade to format 4.
- `restore DIR` brings a dropped side of a unit back as a conflict copy.
- The page asks again if a file has changed since Restore to a date listed it.
- `recover` lists the paths that each change takes away (`takes` in JSON).
- `get` replaces a unit whole or not at all, so it needs room for it twice and reads the old one; a shell inside the unit must enter it again. On a disk that takes no symbolic links it still leaves those out, names them and fails.
- `get` and `export` set a local unit aside for a changed link, mode or attribute, and no longer for a rounded time or a `git status`.
- `put` of an untouched or moved copy no longer overwrites newer work, ignored units or modes. To roll a file back with an unchanged old copy from a new place, use `--replace`.
- `put` saves none of a unit if it refuses one of its files, keeps a bundle whole that was got under another name, and leaves out the locks of a nested repository.
- A large `put` in a unit gives a `mass-change` notice, and keeps the name against older work.
- `get` sets aside a local unit whose last `put` was lost, keeps an ignored one ignored when it does so, and refuses to write a unit over a directory that has other files and is no copy of it.
- A unit that has a `.lockboxignore` is put whole, and its rules and ignored files stay with your side of a conflict.
- `git status` in a marked project's local copy no longer makes `put` displace another device's commit.
- `put` of a new file keeps a file that another device has renamed to that name, as a conflict copy.
- An undo takes a unit back past other devices' later work, which it lists and keeps as a conflict copy. It and `restore --at` fail with `busy` while a program holds the unit.
- `restore --at` no longer deletes a unit whose old directory has left history.
- `restore --at` and an undo keep the conflict copies of a unit, also inside another unit and when a restore is taken back. A directory that is moved while a restore removes it keeps its files.
- An undo brings back a side that the thief made the same as the other. It deletes nothing that was moved into or out of a unit under 0.2.1, but names it and fails.
- `restore FILE` fails if a deleted file's last save may be only on a device that is off, where it brought back an older one. Use `--version` meanwhile.
- `restore DIR` takes back a mirroring script's deletions if they are the last change there, and no longer sticks at a folded SQLite log. A deleted `-wal` or `-journal` beside a database has to be named.
- `get` refuses to replace a SQLite database that a program has locked, or the unit around it. That program's later commits used to vanish.
- `put` keeps a copy of an ignored file ignored, after its rule has gone or a synced file has taken its name.
- `get` keeps a plain file's edits that were never put, as `NAME (conflict from get TIME)`, also after a rename in the folder.
- A unit keeps the folder's `.lockboxignore` files through a conflict by `put`.
- A `put` of a moved, untouched copy no longer displaces later commits, or another copy's edit. Nor does one whose `get` met a full disk.
- `restore DIR` names, as `passed-over`, later deletions that it takes for a program's tidying, and fails.
- `restore --at` in a new circle no longer fails over temporary files that had been deleted long before.
- `mv` follows a relative link that leads through an absolute one.
- After an undo, a restored file keeps its name when a returning member brings more of the thief's changes. A late edit of that file goes into history with no approval; any other side waits as a conflict copy. `status --json` has `undos_waiting`.
- An undo takes back the rename of a unit that has since been in conflict.
- The page settles a unit's conflict with Keep both, which deletes nothing. It says whether a paused device is safe, that an ignored upload stays here, and when Lockbox will not start at login. It refuses an owner phrase as a passphrase, and an upload into a directory that has gone. A mass change's notice goes once it is undone (events have `undone`). Deleted leaves out what git and the like delete in their own directories.
- `get` over a copy reads each file that it replaces. A first `put` of a file with the bytes and time of another device's earlier version needs `--replace`.
- `restore DIR` brings back what a large `put` deleted from a unit, and no longer rolls a branch back after a `put` of a repository that `git gc` had packed.
- `restore FILE` says so, and exits 1, if it can only bring back an earlier version than the one deleted.
- `restore --at` keeps a plain directory that stood as a unit's conflict copy. It and an undo keep a file that had left a unit which they refuse.
- `restore --at` and an undo take back what a device of 0.3.0 did in a former unit.
- An open undo takes back a change to a unit that a returning member brings, with no approval. The change stays in history.
- `get` follows a file that has become a directory, and the reverse. `export` keeps edits to an earlier copy, and so sets aside each file that it replaces and that history no longer has, under a name that is never sent.
- On Windows, `put dir\.ENV d/` goes by the name that the disk lists, so the rule `.env` holds.
- `put` names the `.lockbox-…` part of a salvaged unit, and exits 1. `get` and `export` keep such a part until a later copy has all its files.

### The mount

- SQLite commits that follow a large `ROLLBACK TO` in WAL mode are no longer lost, on the mount or by `put`.
- A partly checkpointed database is folded with its log, and `put` of a link to a database takes its log.
- A killed transaction over attached databases is no longer half undone by a copy, a bind mount, or a main database outside the folder.
- On Linux, a database that a dead program left malformed with `journal_mode=OFF` goes beside its last version, as `unfinished`.
- The page no longer folds an uploaded log into a database that was already there.
- Ignore rules cover a repository, a LevelDB, borg or restic store or a bundle wholly or not at all, so a rule no longer keeps back the new files of one that has synced. **A rule such as `.env` thus no longer covers new files inside a bundle,** such as `NAME.xcodeproj` or `NAME.key`.
- Once `leave` is about to succeed, writes on the mount fail with `EROFS`, and all earlier ones are handed over.
- Many open files no longer stop the device, and a `write` that cannot be recorded fails, also on a full disk.
- Closing a file that stays mapped for writing sets aside 9/8 of the mapped size, and fails without that room.
- Saving an ignored file by way of a temporary one no longer sends it. Folders with no ignore rules pay nothing, and nor do edits in place. With rules, a save by rename reaches another device in 7 ms and not 2, and a new file that is made with `O_EXCL` or beside an ignored one in about 0.75 s. If an `O_EXCL` file stays open, it and its program's other saves wait ten seconds, or up to five minutes while it grows.
- `put` refuses a database whose latest commits only its running program can read, where it saved an older state.
- A stalled `tar`, `unzip`, `cp` or `rsync` keeps its files back for up to five minutes, and `sync` and `leave` wait for it or fail.
- New files are not deposited while the depot has yet to hear from a keeper in reach, which may have ignore rules.
- A save on the mount no longer replaces another device's file or symbolic link that its program has not read, however old that is and whoever has listed it; `cat f; echo x > f`, `mv` over such a file and `ln -sfn` now leave a conflict copy.
- An unread edit that is deleted comes back as a conflict copy when its name is used again, also later, after a restart or inside a directory that is moved there; so a tree that another device made, and that is deleted and made again, gets a copy of each file that differs. A bundle's or marked unit's file comes back beside the unit.
- A stale save no longer drops an edit after a backup under an unusual name, a conflict settled on the mount, `rsync --inplace`, a rename from another device, or a last change that only removed lines.
- Copying an old repository over a newer one keeps the newer branch as `NAME-conflict-from-…`.
- After `join --keep-key`, unsaved writes go beside their file.
- Modes and extended attributes that are changed apart merge one by one (tagged field 40); devices of 0.3.0 show only one side's until they are upgraded, and can undo the merge by changing the file.
- A commit to a WAL database that several devices write no longer ends in a `-wal.unmatched-…` file.
- A program that starts work in a unit, just as the other side of a conflict takes its name, reads one side.
- Another device's unread edit stays as a conflict copy after `rm -r site; ln -s v2 site`, after `lockbox rm` and a stale copy, and when a program has read only part of it. Each program's first read of a file that another device has saved bypasses the page cache. In one run on a busy machine, rereading took 2 to 6 times as long, starting a large program 8 times, and a shell's `read` loop 15 times.
- A sleep no longer saves a half-done rewrite under its name.
- `mv f f.bak; ln f.bak f` makes a link.
- A file that `lockbox cat` has read stays deleted after `lockbox rm`.
- `lockbox sync`, a stop and a lock no longer give half a rewrite its file's name. It goes beside the file as `unfinished`; what `sync` saves goes again when the program closes the file.
- Another device's edit stays as a conflict copy when a program has read only part of the file, even a new one or one that it opened to write, or has reread it for a backup anywhere.
- A repository that is deleted and copied back leaves the deleted one beside it, as `.git (conflict …)`.
- `mv a b` keeps another device's unread `b`, unless one process made both.
- git, Mercurial and Subversion replace clean files with no conflict copy. Another program's read no longer lets `git reset --hard` drop an edit.
- A program that reads a file and at once writes a new text over it makes no conflict copy.
- Deleting or trashing a project takes its repository's conflict copy along.
- `ln` no longer fails beside another device's edits.
- A temporary file is not sent if the device ends just after its rename over an ignored one. The trash's note of an ignored file is not sent.
- vim no longer sends an ignored file after another device has given a synced file its name.
- A late ignore rule no longer takes a file that was moved by `ln` and `rm` before a restart.
- A unit's conflict no longer parts an open database from its log, frees a store's lock, or hides a file that is being written. That could lose commits.
- A temporary file that a program copies to an ignored name, as LibreOffice does, is not sent.
- A log that is still open after `server > existing.log` is `unfinished` on other devices until it is closed. `sync`, a stop and a sleep wait up to a second for such a file.
- A program that only compares a file, or has read a part of one that it keeps open, no longer drops another device's edit. Spare copies come instead after `sed -i 10q`, a log's rotation or a rewrite through a mapping, on a file that another device has saved.
- `rsync --delete` of an old repository over a newer one keeps the newer one beside it, as `.git (conflict …)`, unless it has `-u` or `-b`. So does copying one back after several commands have deleted it.
- A glance at another device's small file through a mapping, or by a program that forbids dumps, no longer lets a save drop it. A rewrite after such a reading leaves a spare copy.
- Another device's edit is kept when a second version takes its name between the two halves of a save.
- A torn database of a program that forbids dumps goes beside the last version.
- A kill no longer sends an ignored file's temporary one that was in another directory, or whose target was new.
- An append that fails on a full disk makes no version.

### Upgrades, backups and locks

- The recovery key also opens backups that 0.2.1 made of a home which `service install` had moved. The key may be twice as long.
- A home is sealed with the keyring only once that has given the secret back, so a dismissed prompt locks nobody out.
- `service install` and `uninstall` move all of a home's keys, can be run again after any failure, and leave the passphrase in place if the service manager refuses.
- `init` and `join` no longer say that this machine's keyring seals a restored home.
- `lockbox open` gives other folders none of its flags but `--no-lan`, `--no-notify` and a `--listen` with port 0.
- An upgrade on a full disk keeps the hard-linked files of a local clone.
- A SQLite database whose log the upgrade has yet to fold is read with its commits, or not at all: the mount opens it once there is room and the log is here.
- `put` of an untouched database that was copied out before the upgrade no longer rolls it back.
- A locked service stays locked when it is restarted, so use `lockbox unlock` and not `systemctl --user restart`. `lockbox@.service` needs systemd 248 for that. The restart that upgrades from 0.3.0 still unlocks it.
- `lock` works after the program has been deleted, beside a waiting service, and on a full XFS, where a device now starts too.
- Under the hub policy, a sign-on writes no key until the hubs have its share, and fails if too few take it. A laptop that signed on under 0.3.0 may still have its first keys in a free block, until it leaves and joins again.
- Upgrading the package makes the hub's user, and starts a hub that had failed.
- A read that a device's renewal of its keys cuts off is asked again.
- A suspended or evicted device loses its offline allowance though the hubs are far away. On a network that drops packets in silence, an unlock by allowance takes 6 s, and not 0.7 s.
- Under the hub policy, `init --enrol` and `join` never write keys without their share. If the keepers reserve none they fail, and leave no member. **So no new device enters at hubs of 0.2.1 or earlier: upgrade the hubs first.**
- Backups from the time of the hub policy still open after `policy --unlock local`. The hubs keep their pieces until the device is removed.
- Under the hub policy, an old backup copied over a home that has joined again no longer takes away the key to its later saves.
- A device that is upgraded from 0.2.1 late makes no conflict copy of a unit with a SQLite log, and brings no deleted database back.
- `verify` mends damaged pins and damaged keys of the ignored files.
- `verify` tells of a damaged record that no version needed (`flawed` in `--json`).

### Hubs

- A hub whose disk has not answered for 7.5 s fails `/healthz`, shows as down in `admin hubs`, and sends its devices to other hubs, and `admin refill` does without it.
- Relays no longer use up a hub's open files: it keeps a tenth, and at least 64, so a small hub refuses relays sooner.
- `/healthz` waits for a hub's pieces of unlock shares, and stays at 503 on an emptied hub while another keeper is down.
- An emptied hub also gets back the pieces that older backups need, and one of two hubs gets its shares from the other, once all are upgraded.
- `admin hubs remove` checks that a hub which stays has each circle of the one that goes.
- Once an unlock policy has been set, `admin hubs add` and `replace` refuse when an absent hub makes the change unsafe: start each new hub before adding the next, and name one that is gone for good with `--without ADDR`.
- The only hub keeps its unlock shares when it is given a new key.
- A hub refuses to start on a home that has another listed hub's unlock pieces.
- `sealed_by_eviction` and `admin locks` say `unknown` where a change of hubs has left a gap, and the event feed has a `gap` for hubs that were removed unread.
- A restored copy of a home no longer makes a device look sealed while the original has an offline allowance.
- An admin's release now ends at the first export that succeeds. To export and then join takes two releases.
- Devices bring the unlock policy back to hubs that have lost it. If only locked or older devices remain, their hubs refuse newcomers, and `admin refill` says to set the policy again.
- Hubs that have all lost their disks no longer obey a revoked admin. They take back accepted evictions from any admin, but other admins' new ones stay pending until the root key's home has reached a hub, in a new organisation too.
- A crowd of returning devices no longer uses up a hub's open files while it waits for handshakes. Those that do not fit try again.
- `admin hubs remove` refuses a hub that says that its disk hangs, until it is mended or stopped.
- Hubs refuse a new circle whose enrolment they had not heard of when its admin was revoked. If it was honest, enrol the user again. **So after a rotation or a revocation, an unused enrolment file of 0.1.0 by that admin needs its user enrolled again.**
- If hubs that were removed while they did not answer could unlock a device together (one of two, or two keepers), it renews its keys, and is not called sealed until then. `hubs remove` says what it has given up. Upgrade the hubs and the root key's home.
- A sole hub writes its depot's books twice, so a bad sector there loses no deposit. Older books are rewritten within an hour.
- A hub whose home is moved aside while it runs acknowledges no more records or deposits.
- A device unlocks with one keeper down and the other two cut apart. Upgrade the device and the hubs.
- A hub with a new disk fails `/healthz` until it has copied its share from the others, **and so does the first hub of a new organisation until the others run**. `admin hubs` says `refilling` for a hub that lacks logs or pieces, and `down` if only `shares/` hangs.
- Refilled hubs refuse a circle that a revoked admin has enrolled, unless its founding is undated or dated before the revocation.
- Reading a backup no longer hides an offline allowance. A device whose keepers have all been removed is `unknown`, not `no`.
- A copy of a home that takes up the hub policy first no longer makes the device count as sealed. **A home that was moved or restored before the policy counts as unsealed until it joins again.**
- A pack counts as in the bucket only once its last byte has been read back, which is one more request. A server that ignores `Range` no longer has deposits written off.
- `admin hubs` says `refilling`, and why, for a hub that waits for the root key's home. So do the hubs of a new organisation to another admin, until that home has reached one.
- A full hub closes connections that have sent nothing for 500 ms, so they keep no admin out.

### Admins and the directory

- A list is refused if it was sorted with its headings, joins lists of known logins under other headings, or has rows between ditto marks. A list in which nobody is enrolled or has an address needs a blank line under its title, and one with a column of managers must have no subtotals.
- A request that is withdrawn while `approve` asks its question is not carried out. One that is approved and refused at once has the new state `crossed`.
- `offboard`, `evict` and the console stop at a person or device that has come back, or joined, since they were shown.
- An online device is no longer listed, for a minute after an offboarding, as not known to have heard.
- Past a helpdesk's limit, the console shows the request, and can take it back.
- After hubs have lost their records, a name or a serial number settles an eviction only once every other member of the circle has connected. Until then, give the id.
- `offboard` ends an unused release, also when it is run again. It exits 1 if the directory knows the person by another name that is still enrolled, and `reinstate` covers all their names.
- The directory frees a former name that was never enrolled, or has since been offboarded. Whoever enrols under it before the directory sends them is suspended with its last bearer, but not offboarded.
- Someone who is created again with a deactivated user's `externalId` gets their devices back. A second user with an active one's `externalId` gets a 409.
- Former names outlast the loss of `directory/`, and the grace stands still while the server cannot take changes.
- Of two admins who confirm evictions in one circle at once, at least one is warned. Beside a hung keeper such a command took 2.4 s, and not 0.4 s.
- `audit --since` includes what reached the hubs, or the admin's home, since then, whatever its date.
- With two hubs, a second `admin release` is refused while the hub that may have the first is absent. `evict --dry-run` waits for far hubs.
- Requests have the new states `void` (author revoked) and `moot` (done in another way), and each row has `device`, `state` and `removed_by`. Unanswered ones show on Fleet and the person's page. Evictions have `unconfirmed`. An auditor's console has no forms.
- **Audits are of format 6**, with `asked` and `answer` rows: upgrade the program that checks them, since 0.3.0 says that they are "not what the evidence says".
- After `directory/` is lost, a suspended person with an `externalId` can be sent again. Each deactivation adds a notice for that, or shares one. The unused former names in records of 0.3.0 are freed at the server's start.
- A `PATCH` of `urn:…:User.active`, with a dot, deactivates.
- Sign-on refuses a signing key that the provider has withdrawn, and a token for several audiences with no `azp`. It asks the provider for its keys up to once a second.
- Someone whose name another account has signed on under is told so, and not to have that account's devices evicted.
- `check-audit` reads CSV reports that have a large request.
- `admin enrol --from` syncs each file: 20,000 took 6.3 s, and not 1.2 s.
- An offboarding that ends a release warns of that.
- `admin enrolments` and `admin suspended` are partial, and exit 3, at hubs that wait for the root key's home.
- An expired admin's `refill` counts the hubs that took its evictions, and exits 3.
- `admin reinstate` also ends the suspension of a freed name with the server down, once an upgraded server has run.
- SCIM: `DELETE` of a user whom the server's home has lost gets 409, not 404.
- `offboard` tells of another name and of absent hubs together. `enrol` records nothing if its file cannot be made.

## 0.3.0

This is format 4. **It passes no files to 0.2.1 or earlier**, though those still hear of evictions. To upgrade:

1. In an organisation, upgrade the hubs one at a time, and then the admins.
2. With all of a circle's devices on, run `lockbox sync --wait all`.
3. Upgrade and restart each of them. The first start converts the home, which earlier releases then refuse.

[The README](../README.md#known-issues) lists what is still wrong.

### The depot

- **A save reaches a device that is never on at the same time.** Hubs hold ciphertext for sleeping members, and have no key to it. See [the depot](../docs/depot.md).
- Every hub has a depot, in its home. It holds up to 10 GB for each circle that it keeps, and leaves 4 GiB of the disk free. **To upgrade:** give hubs disk, or `--depot DIR`, `--depot s3://BUCKET/PREFIX` or `--depot off`; allow them about 1 GB more memory and three open files for each device; keep `depot/` in their homes out of backups.
- `lockbox admin policy --depot-size SIZE` sets the size, and 0 stops deposits. Its JSON gains `depot_size`, and hubs gain `lockbox_hub_depot_*` metrics.
- `admin evictions USER` and the console say what work an evicted device has left at the hubs (`left` in the JSON).
- `admin hubs remove` waits up to a minute for a running hub's depot to pass its circles to other keepers, and refuses if it has not.
- For contributors: `test/run` installs SeaweedFS with micromamba, unless `weed` is on PATH.
- A circle with no organisation can have a hub: `lockbox hub --personal HOST` prints a code, and `lockbox adopt CODE` on a device keeps the circle's files, history and devices. Devices of 0.2.1 go on without it until they are upgraded. See [a personal hub](../docs/personal-hub.md).
- `--wait deposited` and `?wait=deposited` wait for a hub's depot or a second device. The default wait and its exit status are unchanged.
- `status` calls it safe to close the lid once all is synced or deposited. A script that needs two devices must check that `unsynced_changes` is 0, and no longer `safe` alone. Its JSON gains `deposited`, `deposited_changes`, `depot` and `left`.
- `lockbox recover DEVICE` and the page take what a removed device left in the depot. `sync` collects, and `evict`, `invite` and `leave` warn if no depot answers.
- A device sends its last changes before a sleep that logind announces, and before it stops or locks, and reconnects as soon as it wakes. `POST /v1/sleep` and `/v1/wake` do the same on other systems.
- A device that has collected from a depot starts without waiting for sleeping members, and `--upload-limit` and `--download-limit` cover depots too.
- Stopping a device takes up to 2 s longer if it has something left to deposit.
- `lockbox-lab` plays workloads of format 2, with regions, NATs and devices that sleep. It reports the share of saves that are there at the next device, and checks the depot's promises.
- `leave` refuses, and `evict` warns, if no other device can open a removed device's last work. `init --new-circle` warns of what may wait in the depot.
- `sync` and `status` count the changes that a depot tells of and cannot supply.
- `sync` says when the depot in reach cannot give all that was deposited (`partial_depot`), and `evict`, `invite` and `leave` warn of it.
- `lockbox-lab outside` checks the depot: `--shifts`, `--bucket` and `--clocks`.
- A large file reaches a circle's other keepers while it is being deposited.
- Hubs read their whole depot about once a week, and mend damage from the other keepers.
- `/healthz` answers 503 until the depot has refilled too. The metric `depot_refilling_circles` shows what is left.
- A depot that is cut off from both other keepers says that it may not have everything.
- A device whose store was emptied or rolled back, or whose first fill was cut short, catches up by way of the depot, without meeting a member.
- `lockbox recover` takes a removed device's whole changes though others are damaged or incomplete, and says what to do about those.
- `recover` takes what the hubs in reach have, and succeeds, while others are down or cut off. It and `sync` say that those may hold more (`hub_not_asked`).

### Sites and large fleets

- Hubs can have sites: `lockbox admin hubs site ADDR NAME`, or `hubs add --site`. With three or more, losing one locks nobody out and holds up no eviction, and devices attach, relay and deposit at the nearest. Upgrade all hubs and admins first. Devices of 0.2.1 go on working. See [running hubs](../docs/hubs.md).
- A pair that was last relayed reconnects 250 ms sooner.
- A small relayed save no longer queues behind other circles' bulk copies, and idle sessions no longer use up a hub's room for stripes.
- `admin status`, `evictions --open`, `enrolments` and the console no longer read the whole fleet's history, once every hub is upgraded. Above 2,000 devices the console lists unsealed ones only when asked.
- `admin evict --from` and `offboard --from` work in batches, and no row fails because a hub dies.
- `admin audit` and `check-audit` go through temporary files, and need little memory. `audit --since` reports only what has changed.
- Under the hub policy, a hub's restart costs each other hub only the unlock shares that the two have in common.
- A busy hub keeps devices in line instead of dropping them, and a device that wakes resumes TLS with its hubs. To watch for too little CPU, add the metric `held_total` to `shed_total`.
- `admin refill` and `admin revoke` need little memory, and `refill` fetches only the evictions that the ledger lacks.
- Under the hub policy, a keeper whose piece of an unlock share could not be mended because a hub stalled gets it within minutes, not an hour.
- After all of a circle's keepers may have lost their disks, `admin status`, `devices`, `audit` and `check-audit` say that they are partial, and exit 3, until an admin runs the new `lockbox admin hubs vouch`. **On upgrading:** run it once if your hubs have ever lost their disks together, or first started after your first enrolment.
- Under the hub policy, an `init` or `join` whose hubs or sponsor run 0.2.1 no longer leaves a member that never ran when the network fails. The home runs, says that it is not yet sealed, and seals itself once it reaches the hubs.

### A company's tools

- `admin add --role auditor|helpdesk|admin` gives a key [a role](../docs/roles.md), which hubs enforce. In an hour a helpdesk evicts 5 devices, and an admin removes 25 devices or people. More waits for a second admin: see `admin approvals`, `approve` and `refuse`.
- Such a key expires after 365 days, unless `admin renew` extends it. `admin admins` gains the columns `ROLE` and `EXPIRES`.
- `lockbox admin serve` gives a ticket system or a device manager the console's actions over HTTPS, with [tokens that have roles](../docs/admin-api.md), an OpenAPI description, and requests that are safe to repeat.
- A device tells its hubs its [serial number](../docs/reference/admin.md#serial-numbers). `admin evict --serial NUMBER`, `admin evict ID` and the console's search need no user. The Linux packages make the number readable by the machine's users.
- The console approves and refuses requests for a second admin, and `--dry-run` says when one will be needed.
- `lockbox admin events --follow` gives every join, eviction, unlock, allowance and admin's act, as text or JSON, and resumes from a cursor. `admin serve` has the same at `/v1/events`. Each hub keeps up to 256 MiB of events. See [events and metrics](../docs/events.md).
- Metrics count open evictions, and devices that are unsynced or unsealed: for the fleet at `/v1/metrics`, and for each hub's circles at its `/metrics`.
- **Sign-on.** `lockbox init --org HOST`, or the launcher's page, enrols a person through OpenID Connect, with no file to deliver. A second laptop is told to join their circle. Give `lockbox admin serve` the `--oidc-*` flags: see [sign-on](../docs/sign-on.md).
- `lockbox admin serve` follows [a company's directory](../docs/directory.md) over SCIM 2.0. Someone who is deactivated or deleted is suspended at once, so under the hub policy their devices do not unlock. They are offboarded after 14 days, at most 20 people an hour. `admin suspended` lists them, and `admin reinstate` takes a mistake back.
- `admin policy --max-offline` and `--min-version` set [the longest offline allowance and the least version](../docs/fleet-policy.md), and `admin devices --outdated` lists who must upgrade. A build from a clone now calls itself `0.3.0+COMMIT`.
- `lockbox admin root rotate` [replaces the root key](../docs/admin.md#a-stolen-root-key), with no new circles. Sleeping laptops catch up. Back the root key's home up again afterwards: 0.2.1 can no longer open it. Devices of 0.2.1 go on hearing of evictions, but obey the old key too until they are upgraded.
- **To upgrade:** upgrade every hub before you use any of these. Today's admins, and any added with no `--role`, keep all their rights.

### No terminal

- The desktop shows [notices](../docs/notices.md) of conflicts, evictions and mass changes, and `lockbox events` lists them. `up --no-notify` turns them off.
- `lockbox open` opens Lockbox in the browser, and needs no terminal. The page founds a circle (with an enrolment file too) or joins one, mounts the folder, starts the device at login, shows the recovery key, unlocks, starts and stops the device, and has a removed one join again.
- The page uploads files, restores a directory or the whole folder to a date, and says whether a directory is on this device. Its advice names its own buttons.
- **All folders** adds a second folder on the same machine, with its own home, service and page. See [two folders](../docs/two-folders.md).
- `lockbox down` saves open files and stops the device, on every system. The API has `POST /v1/down`.
- The `.deb` and the `.rpm` put Lockbox in the desktop's menu.
- `lockbox --version` works.
- The manual starts each page with a job, and has pages on [backups](../docs/backups.md), [travel](../docs/travel.md) and [moving in and leaving](../docs/moving.md). The exact rules for scripts are in `docs/reference`.
- `lockbox pause` and `resume`, and buttons on the page, stop all transfers and keep the folder open. A paused device still hears of evictions, and the others deposit for it.
- On a link that NetworkManager or Windows calls metered, a device sends its saves and fetches only what is read, so it is no second copy of the rest until the link is free. `lockbox metered yes|no|auto` overrules the system. After an upgrade, run `lockbox metered no` on a device that should fetch everything over such a link.
- `lockbox limit --upload RATE --download RATE` changes the limits at once, and is remembered. The flags of `up` work as before.

### Windows

[The Windows program](../docs/windows.md) has been run under Wine, and not on Windows itself.

- The folder on Windows: `up --mount L:` or a directory, through WinFsp. Its adapter has run under Wine with imitated calls and on Linux's libfuse, never on WinFsp.
- `lockbox doctor --mount DIR` tries real work on a mounted folder.
- There is an MSI, with a Start menu entry. `lockbox service install` works, with no administrator.
- The API is on a named pipe that only its user can open. `api.sock` now holds that pipe's name, so a program that used it as a socket on Windows must change. Stop a device of an earlier release by ending its process.
- The device waits for a file that a virus scanner has open. Its home has its own access list, its renames are flushed, and bad sectors are salvaged.
- It deposits before a sleep, and locks under the hub policy. A lock zeroes its memory, and no longer ends the process that was started.
- The proxy comes from the Internet settings, or their PAC script. `lockbox phrase` works on a console.
- A copied or restored home is recognised on Windows and macOS too. The macOS code has only been compiled.
- On Windows, `a\b` in a path of the folder means `a/b`.

### Databases

- **A SQLite database is one file.** Its `-wal`, `-shm` and `-journal` no longer sync. The mount and `put` fold the log's commits into the database, so every version of it opens by itself: on other devices, as a conflict copy, in history, after an undo or a join. Reading a database saves nothing. Programs on the mount still see the logs that they wrote, until the device restarts.
  *Upgrade:* nothing to do. The first start folds the logs that the folder has, before the device meets another. A log that belongs to another version than the one beside it becomes `app (recovered 1a2b 2027-01-06 09.30.00).db`: keep the one that you want. A version of a database from before the upgrade gets its log's commits when it is restored or read with `--version`, unless the next version has them.
- Two devices that write one database apart now get an ordinary conflict copy, which `lockbox conflicts` lists. There are no more `rescued` pairs, no attribute `user.lockbox.database`, and `wal_checkpoint` no longer fails after another device's commit. Listing or opening a log no longer changes the folder.
- A log that is copied beside a database that it does not fit is kept as `app.db-wal.unmatched-1a2b3c4d`, and `put` refuses such a pair. `ls`, `cat` and `get` no longer find `app.db-wal`: a script that copied it needs only `app.db`.
- On Linux, stopping or killing the device no longer gives a half-written database with `journal_mode=MEMORY` or `OFF` its name, and `lockbox sync` fails while one is in a large transaction.
- Rapid saves to a file of 128 KiB to 1 MiB, such as a small database, send only what changed: 3 kB for a commit that sent 290.
- On a full disk, a stop no longer loses SQLite commits that were not synced, and a commit that failed does not appear later. A write-ahead log now holds about its own size on the disk.
- A half-written SQLite database that is copied onto the mount waits for its journal, so other devices do not get it damaged.
- With `journal_mode=MEMORY` or `OFF`, `sync` and a stop no longer save part of a transaction. *Upgrade:* with `synchronous=OFF` as well, and exclusive locking or macOS, `lockbox sync` fails until the program closes the database.
- A SQLCipher database that is copied or `put` in with its log becomes one file.

### Repositories and other stores

- **A store made of many files conflicts as a whole.** Repositories of git, Mercurial and Subversion, LevelDB and RocksDB stores, borg repositories and macOS bundles are [units](../docs/reference/folder.md#units). So is any directory with an empty `.lockboxunit`. After work apart, one side has the name, and the other is a whole conflict copy beside it, such as `.git (conflict from laptop 3fa2c1d0)`. Commits made apart no longer give a `-conflict-from-` branch: the manual has five lines that settle such a conflict. Run them before `git add .` or `hg purge`.
  *Upgrade:* run `lockbox sync --wait all` first. The first start writes each unit's names anew, sharing the content. Devices that then differ, even by being behind, get a conflict copy. An undo does not reach back beyond that in a unit, but `restore --at` does.
- While a program has a unit open for writing, or locked, other devices' changes to it wait. Locks, `COMMIT_EDITMSG`, `FETCH_HEAD`, Mercurial's caches and LevelDB's `LOG` stay on their device, and count as ignored files.
- `put` and `get` treat a unit as one file, so they also delete what has gone from it, such as a finished merge. `get` moves a local unit that has changes which were never put to `NAME (conflict from get TIME)`.
- In the mount, git takes a repository's conflict copy for a nested repository, so `git -C COPY log` reads it and `git clean` leaves it alone.
- What is moved into or out of a unit is copied and deleted. Its history, and any edit made apart, stay under the old name.
- `restore DIR` brings back nothing that a unit's own program has deleted, unless DIR is inside the unit.
- git and Mercurial do not see their repository's conflict copy among the untracked files, so `hg purge` and `git add .` leave it alone.
- If one device makes a directory a unit while another changes it apart, each side stays whole. The unit keeps the name, and the other side is a conflict copy.
- A repository that was deleted before the upgrade stays deleted, even if a device is upgraded before it hears of that. One that the device has changed is kept.
- A new directory no longer merges with a unit of the same name that another device made apart. It is a conflict copy.

### Copies and ignored files

- A copy onto the mount sends nothing that its own `.lockboxignore` covers, whatever the program and however large. Files that any program makes in a new or empty directory are sent when it ends, when it has made nothing for ten seconds, or at `lockbox sync`. A lone file waits under a second. The same program's later changes wait with them; other programs' do not.
- A copy is no longer saved twice: 5,000 small files are copied and synced in 3.8 s, down from 5.4 s.
- A file that is made with no other device in reach follows the rules that were made elsewhere meanwhile. Until a new file has left the device, a new rule still makes it an ignored one.
- A project whose `.lockboxignore` is a link syncs however it is copied, and the deletions of `rsync --delete` no longer arrive before its new files.
- Names like `NAME.copied-here-k3v7qa` are no longer made: such a file is an ordinary conflict copy.
- `status` no longer says that all is safe once the store of ignored files has failed, and says when ignored files wait for room after new keys.
- Upgrade: nothing to do. Files that 0.2.1 was still holding for a copy are judged and sent at the first start.
- A program that is reading an archive or copying from a project, such as Python's `zipfile` or `shutil`, no longer sends files ahead of their ignore rules in a directory that has other files.
- Finder's, Explorer's and Office's litter (`.DS_Store`, `._NAME`, `Thumbs.db`, `desktop.ini`, `~$NAME.docx`, `.~lock.NAME#`) stays on its device, except in repositories, their working trees and other units. What is already synced stays so. Upgrade: to go on syncing new files of such a name, put a line such as `!desktop.ini` in `.lockboxignore`. Without it, `put --wait synced` of such a file alone exits with 3, as for any ignored file.

### Hard links, and joining again

- **Hard links are local.** On the device that made them, linked names are one file, also after a restart. Other devices see separate files that take the room of one, and their edit of a name parts it from the rest. So do `put` and `restore`. The upgrade makes a separate file of each name of an existing link, with its conflicts and history. Where writes must go on showing under both names, link them again with `ln -f`.
- A hard link between an ignored name and a synced one no longer fails: it is a copy, so `tar`, `cp -a`, `rsync -H` and a local `git clone` succeed, and nothing that is written to the ignored name is sent. A conflict copy can be linked too. A device with a cache fetches a file before it links it, if a holder is in reach.
- `ln` no longer fails while another device is saving its source.
- A device that joins again leaves no outdated conflict copy of a file that the others have edited, and one that began with 0.2.0 brings back no deleted file. One that began with 0.1.1 brings back a large file that only it and another evicted device had.
- After an upgrade from 0.1.0, an edit that is on its way no longer shows as a conflict.

### The mount

- An editor's stale save no longer replaces another device's edit with no conflict copy: when vim copies the file to a backup first, when the file was empty as it was opened, when an unread `f~` was there, or when both devices save at the same moment.
- A kill no longer undoes an `ftruncate` or `fallocate` of a file that is still open.
- On Linux, `syncfs` on the mount now protects earlier changes from a power cut, including those made through a mapping. The mount has one more helper process, the first change after a pause takes a few milliseconds longer, and `umount` finds it busy for up to three seconds after a file is closed.
- A save on the mount replaces another device's edit only if the process that wrote it had read that version, or if it contains the edit. Opening or sniffing a file, or a read by another process, no longer counts. So `cat f; echo new > f` after another device's edit now leaves a conflict copy. The same rule protects a device in a container.
- Overwriting a file never deletes one of its conflict copies.
- An empty file that was made apart no longer takes the name from one that has text, and renaming `log.1` no longer takes another device's new `log` along.
- A write to an open file on the mount, and each commit to a SQLite write-ahead log, is recorded in the home before it returns, at any rate. A kill keeps it, and `sync` makes it durable. Small writes take about 15 µs more processor time, and long copies about 40% more.
- `lock`, `sync` and a stop first write out disk images in the folder that are mounted through a loop device.
- The folder stays mounted while the index is rebuilt or keys are renewed, so it never looks empty. Shells keep their directories.
- A command's change shows on the mount before the command ends.
- A file's change time is that of its arrival, so incremental backups see late edits. The first such backup after the upgrade may copy more than usual.
- `getcwd` no longer fails in a directory that has just been restored or has just arrived.
- A stale copy no longer replaces another device's edit on the mount when it came from `cat`, `get` or `export`, is written in synced pieces, or is put back with history off. A program that overwrites, unread, a file that another device has saved more than once now leaves one conflict copy.
- With history off, another device's edit that is deleted unread on the mount stays for 70 seconds, unless you purge it.
- A kill of the device keeps what was written to a new or rewritten file that was still open, as an `unfinished` file, and a bare `sync` makes that durable.
- Set-gid programs, such as mutt's locker, can use the mount where `/etc/fuse.conf` has `user_allow_other`. Other users still cannot.
- A program that overwrites a file which another device made in the last ten minutes, and which nobody here has listed or read, leaves that file as a conflict copy.
- `rsync` onto the mount no longer replaces another device's edit or new file that it had only opened or compared. That version stays as a conflict copy.
- After a waking, a parent such as `script` that stops late is looked for longer. A Ctrl-Z in that time is left alone.

### Restore, undo, `get` and `put`

- `history` no longer lists a version ahead of one that replaced it, on a device that caught up by a checkpoint.
- `restore DIR` gives the directory as it last was, and no longer all that was ever deleted there. Run it again to go back one more deletion. It lists what came back, and takes `--at TIME` and `--dry-run`, as the API takes `at` and `dry_run`. The answer has the steps in `undone`, and `left_out` now has the files that stay deleted.
- Two devices can be undone in either order. An undo leaves a new file alone if another device has renamed it or changed its attributes. Its list has both names of a renamed file, and no deletion that will not happen. The page shows deletions first, and keeps a corrected time while you page.
- After a dry run, an undo deletes only what that listed. One that goes on as members return only brings files back. `status` says which, and gives the command that approves further deletions. This also holds for an undo that is open at the upgrade.
- Moving a file or directory into the desktop's trash deletes it and leaves a copy there. An edit made apart stays in place, and `history` and `restore` know the old name.
- `put` follows a rename in the folder, and merges the mode and each extended attribute. Local copies from before the upgrade still work, and follow renames after their next `get` or `put`.
- `get` writes a name that the local disk forbids, or takes for another, under an alias that `put` turns back. If an earlier `get` wrote `x (2)`, put any edit of it as `x`, delete it, and get the tree again.
- A file that is open follows a rename over another file even with no history.
- An ignored file or directory that is moved to the desktop's trash stays ignored. It used to be sent if no rule covered its name there.
- An undo also takes back the changes that were waiting behind a half-sent file which it deletes.
- `put` of a local copy follows a directory that has been renamed in the folder with its new files and units too. It used to save them under the old name, without that directory's ignore rules, and so could send ignored files.
- `put` obeys a `.lockboxignore` of the local copy that another device has deleted or moved away. It used to send the new files that those rules covered.
- `get` and `put` give no file a second name on a disk that respells names, as HFS+ does. An alias that was cut to 255 bytes goes back with its tree.
- Undoing two devices in turn works on any member, also after a rebuild of its index or a long absence.

### Catching up, and what `sync` says

- `sync` names the members that it asked and those that were out of reach, also as `asked` and `not_asked` in `--json`. It says "Everything is synced" only if it asked them all. With nobody in reach it still exits 0 if this device's changes are synced, so a script that needs the others' changes should check `not_asked`. `verify` has the same two fields, and `status` names the members that a device which is catching up has yet to ask.
- `sync` fails, and names the file, while one of this device's saves has lost its content and no member that was asked has it.
- Devices that only ever meet two at a time now catch up, with restarts in between, and also if one courier is all that goes between them. Two that had made checkpoints apart no longer stop syncing until every member is on.
- A device no longer lists false conflict copies while it takes on a checkpoint.
- A store that has lost a segment, or the end of one, is always noticed. The device says `catching-up` until it has met a member. `sync` (`lost` in `--json`) and `status` count the saves that no member gives back, and `export` fails until `verify` has failed once for them. There is no longer a false alarm after a catch-up, a mended envelope, a given-up save, or a kill during a circle's first save.
- One root record replaces the store's side files, and `root-record` in the home replaces `synced`. The first start converts them. If your backup names the home's files one by one, add `root-record`.
- A home that is put back from a backup made before its second device joined can no longer replace a synced file with a save that was never synced.
- If another program keeps the disk full, an evicted device's wraps are destroyed in place, and the rewrite follows once there is room.
- On a device that starts on a full disk, `ls` and the mount fail after listing a directory that a member in reach has changed, or one of over 512 entries, where they passed the old one off as current. `get` refuses it. `rm -r` still frees the space.
- A read just after a failed fsync reports the disk's failure, and not a damaged copy.
- A `sync` that times out names the files that this device has lost and that only an absent member can give back.
- A device that reaches the others only through a cache hears of their copies, so its `sync` ends and its `status` is right.
- Under a low `--upload-limit`, a large edit gets its second copy sooner.
- Other programs' small saves no longer delay `--timeout` while a member is paused.
- A block that fails to read while the store is put under a new key is tried again at the next start before it is given up.
- A read that overtakes the cache which is passing the file on waits for it, where it used to break off.
- A home that joins twice under two keys is no longer counted as two copies.
- A device that was rolled back to when it was alone can no longer retire synced files through a device that it then invites.
- History that is lost along with the index is fetched again from the members.
- A file that had just been read no longer goes back to its earlier version if the device sleeps or loses its link at once.
- A save that is replaced before it is sent is no longer reported as synced to a device that lacks its successor.
- A device that has lost its content, or whose first save a power cut has torn, gets its members' answers through the depot.
- `verify` no longer hangs, with a core busy, when a lone device mends a damaged envelope meanwhile. A home that is already in that state stops spinning. A mended version is no longer reported as lost history.
- A save that waits through a gap of 3 to 6 s in the network is no longer up to half a second late.
- One lost packet on a slow link with a long queue no longer counts as a stall.

### Hubs and admins

- An enrolment file goes on working after every hub has been given a new key.
- `admin revoke` notices that the hubs have lost evictions, even if the unlock policy has been signed again since.
- `admin status` tells a revoked admin that the hubs refuse them.
- A device under the hub policy no longer misses a SIGTERM or Ctrl-C that comes just as it locks.
- After the hubs have lost their disks, `admin evict` says so of a device that it cannot find, and the API answers 503, until `admin hubs vouch`. Evicting by serial number alone waits for that too. The metric `lockbox_fleet_records_lost` shows it.
- An evicted device with an offline allowance no longer unlocks when its hubs refuse it and one of them is silent.
- A copy of a hub's key can no longer bring membership records to the other hubs from another machine.
- An error with several causes no longer prints `\n` between them.
- A hub that is cut off from the others no longer keeps an eviction from its devices. They hear within 10 s from any keeper that they can reach. Devices of 0.1.1 and later leave a hub that hears no other keeper. Upgrade the hubs first, one at a time. They have a new metric, `watchers`.
- An admin's command goes on when a hub dies in the middle of it.
- One `admin offboard` is enough. A circle that turns up later is closed: its devices leave, and the next admin command or an open console evicts them. This also applies to earlier offboardings. Upgrade the hubs and the admins.
- A share that `admin restore-shares` has remade after a loss needs the owner phrase at its first unlock. Run `lockbox unlock` on such a device, servers included. This holds once the device has run this release, and the hubs and the root key's home are upgraded.
- A keeper checks the piece that it makes from the other two, so a lying hub cannot spoil it.
- `admin locks` answers `unknown` for a device with a run that never ended, since an image of its disk may have confirmed the lock. A crash or a flat battery counts too, until the device joins again. Audits are of format 5: upgrade the program that checks them.
- Times from a paused hub, or from the future, no longer give a false `yes` or a false last contact.
- `admin hubs` exits 3 unless every hub is ready. Check any script that runs it.
- Hubs log each enrolment, offboarding, new admin, policy and release.
- The console and the commands say "no contact on record" and "not known to have started" where the hubs may have lost the records. The console does not call someone offboarded before the evictions are accepted, warns of a partial audit, and hides an answer whose time has been edited.
- The packaged hub runs as the user `lockbox-hub`, so deleting `/var/lib/lockbox-hub` erases its pieces. systemd moves the home there from `/var/lib/private/lockbox-hub` at the next start. On a hub that you have retired, delete that directory. If you installed the unit by hand, run `useradd --system lockbox-hub`.
- Under the hub policy, an `init` or `join` whose network fails, or that is killed, leaves a whole home or no member. If a `join` says that it was cut short, the same command finishes it. Upgrade the hubs and the inviting device.
- A hub that has just restarted tells devices of an eviction even while the other keepers are frozen.
- On Linux, a device that was killed and starts again before its machine does still gets `no` from `admin locks`.
- An image of a disk from before an offline allowance no longer has the laptop called sealed.
- Under the hub policy, hubs that fail during `join --keep-key`, or a join through a sponsor of an earlier release, leave no member behind.
- A device that is paused for a few seconds, as by `SIGSTOP`, hears its hub's news of an eviction before it takes or sends a file. It keeps its connections.

### Homes, networks and commands

- `lockbox recovery-key` prints a secret that opens any backup of a home, and `init` and `join` say what seals it. If a home in the keyring has backups, run it now.
- `up --advertise HOST:PORT` tells the members of a router's forwarded port.
- An `init` or `join` that cannot seal or write its home no longer leaves a member that does not exist. Evict any that `admin devices` still lists.
- A silent name server no longer cuts off the hubs. Devices find each other on a bare cable. A wait no longer calls a member behind a far relay unreachable.
- Each home gets its own service, which starts the program by the path that you typed. Run `service install` again if you upgrade by moving a link. `service uninstall --home DIR` removes only that home's.
- Inside another home's mount, `sync`, `status`, `verify` and `conflicts` ask for `--home`, or say which home they mean if one is named.
- `doctor` runs on a locked device, and names the authentication that a proxy wants.
- A repeated `rm -f` exits 3 while the first deletion is still on one device.
- Upgrading the package no longer restarts, and so unlocks, a `lockbox@USER` that has been locked. Restart it yourself.
- The owner phrase no longer enters a running device's memory.
- On a btrfs that another program has filled, a device can delete files, and destroys an evicted device's wraps. It reserves up to 64 MiB more there.
- When changes of phrase have crossed and none works, `lockbox phrase` takes all of them and makes a new one. Every member must have been upgraded, and a device of 0.2.1 cannot join that circle afterwards.
- `lockbox ui` no longer sees the owner phrase. On Linux, each command that has had it zeroes its memory as it ends.
- A restored share needs the owner phrase even if its home last ran 0.2.1. Upgrade step: after `admin restore-shares` has remade lost shares, a locked device of 0.2.1 must be upgraded before it unlocks.
- A device of 0.1.0 leaves a hub that is cut off from the other keepers.
- A hub that restarts no longer believes a date from when its clock was ahead.
- A device that reaches the others only through a cache can `leave`.
- On a cache, `--timeout` bounds the fetch before a move.

## 0.2.1

The formats are those of 0.2.0, with additions that it ignores, and one exception under [changes of behaviour](#changes-of-behaviour). Devices, hubs and admins can be upgraded one at a time, in any order, though hubs first is best.
A fix holds only on an upgraded device. [The README](../README.md#known-issues) lists what is still wrong.

### Faults that may have cost you data

Replaced and deleted versions stay in `lockbox history` for 30 days, so check soon.

| If you | 0.2.0 could | To check |
|---|---|---|
| Joined a device again, or ran `init --new-circle` | Drop synced files, apply a deletion that was being held, delete a file with its duplicate, discard writes to open files, or forget an eviction. | Compare with a backup, look through deleted files, and read `lockbox devices`. |
| Ran `export` | Write old versions, or leave out ignored files and unsaved writes, and exit 0. | Export again. |
| Upgraded from 0.1.0 and then lost a device | Drop files, or leave false conflicts. | Compare with a backup. |
| Used a cache, had a damaged or nearly full disk, or had two devices leave at once | Drop a file's last copy. | Run `lockbox verify`, then `lockbox sync` with every member online. |
| Had a clock that was far behind or ahead | Erase history. | |
| Ran `init --new-circle` on a damaged disk, or had read errors that passed | Drop or roll back files that still read. | Compare with a backup. |
| Used `get` or `put` on a SQLite database that had a `-wal` or `-journal` | Leave out its last commits, or pair it with another version's log. | Run `pragma integrity_check`, and look at its history. |
| Put a git repository with packed branches, or put an untouched copy after `init --new-circle` | Hide another device's commit, displace newer edits, or bring back deleted files. | Run `git fsck --lost-found`, and read `lockbox conflicts`. |
| Used a SQLite database on two devices, or restored or put its directory | Undo commits, or apply a log to the wrong database. | Run `pragma integrity_check`, and look at its history and conflict copies. |
| Used a git repository on two devices | Make a commit undo another device's, lose staged files, or hide commits after `git gc`. | Read `git log --stat` and `git reflog`, above all if `index` or `packed-refs` has had a conflict copy. |
| Used a SQLite database on a home that was restored, or that joined again | Apply that home's log to another version of the database, and corrupt it. | Run `pragma integrity_check`, and look at its history. |
| Used a SQLite database in WAL mode with `synchronous=OFF`, and its device was killed | Save half of a checkpoint, and corrupt it on every device. | Run `pragma integrity_check`, and look at its history. |
| Read or moved files on the mount while a device had lost its content | Give Python programs an empty or short file, with no error. | Compare the copies with history. |
| Wrote through a mapping or with `O_SYNC` | Leave those writes out of a `sync`, a lock or a stop, or lose them in a kill. | |
| Edited a file that another device had edited, renamed or changed the mode of | Replace that edit with no conflict copy, or undo the `chmod`. So could `put`, `rm` and `gzip`. | Look at the file's history, and at the modes of private files. |
| Had a power cut or a kill during `get`, or pressed Ctrl-C during `put -` | Save empty or cut-off files at that or the next `put`. | Restore them from history. |
| Unpacked `GET /v1/tree` with GNU tar | Give wrong bytes for files with long runs of zeros. | Unpack the stream with bsdtar, or fetch it again. |
| Ran an undo, `restore` or `history --purge` | Act on another file that once had the name, delete what you had restored, or leave files deleted. | Look through deleted files, and run the undo again on an upgraded device. |
| Gave a local path with `..` after a link, or a mount point behind a relative link | Read, replace or mount in another directory. | With the device down, look for plain files in the mount point. |

### Faults that may have let a secret or a device through

- Copying a project onto the mount, and using vim, `sed -i`, `patch` or rsync on an ignored file, sent what the rules cover. So did an ignored database's log.
  `lockbox status` names synced files that a rule matches. Look in history for names such as `.env.swp`, purge it on each device, and change the secret if need be.
- `evict` said "Evicted" of a device that had joined again elsewhere, and signed nothing. A member on a slow link, or whose terminal was stopped, might never hear of an eviction. Read `lockbox devices` on each device.
- A backup that was copied over a home made the device forget an eviction. With no hub, devices of 0.1.0 and of 0.2.0 did not tell each other of one.
- `admin evict` did not warn of ignored files, of the last saves, or of files whose second copy was on a removed device. A started or exported backup could make admins think that the real device was locked or sealed.
- A device could unlock itself after `lock`, or stop locking before sleep once the system bus had restarted.
- A hub that was full, had a hung disk or had a damaged log could keep an accepted eviction from its devices. Read `admin evictions --open`.
- `admin evict` by name could hit a replacement with the same name, and a staff list could offboard the wrong column, or nobody. Compare `admin audit` with your lists.
- An admin's home that was restored from a backup lacked its later evictions, so hubs that then lost their disks forgot them. Run `admin refill` after a restore: it copies the hubs' evictions back, and fails if it cannot.
- An emptied hub could obey a revoked admin, or list part of the fleet as the whole.
- `check-audit` passed a JSON report with altered rows. Check old reports again.
- Under the hub policy, `hubs remove`, `restore-shares` and former keepers could let an evicted laptop unlock, and `complete` was said too early.

### Other fixes

- One unreadable block no longer stops `up` or `export`. `verify` reads the disk itself and mends the keys, and the damage that it finds outlasts a kill.
- A starting device waits for members that are connected, in a handshake or listed by a hub. On slow links it served old files, or denied new ones.
- The old owner phrase works until the new one has been printed, and `status` says when no phrase works.
- `--timeout` is no longer kept alive by other programs' saves, and `evict --wait` waits for a member whose link it has reset.
- Members meet over round trips of seconds, and beside many container networks. A home opens whichever of the desktop's keyrings has its secret.
- Members that stayed locked after a blackout, a restore or `hubs replace` unlock once they have tried and `restore-shares` has run.
- Just after a file was moved, its old name could still open it on the mount.
- An offline allowance outlasts a renewal of keys. An admin's home that is restored without its empty folders can evict.
- After a disk fault, ignored files give an error and no longer "not found".
- A device that has lost its store, comes from a backup or starts on a full disk no longer serves versions older than those it has heard of. A copy that another member has lost is not counted again after a kill.
- A kept file stays readable offline while any kind of update to it arrives, and a pin follows a file that is renamed and saved anew. Small files do not wait behind a large one on a new device.
- Deleting on a full disk frees space also for small files and for a file that was edited on that device, whose own earlier versions go with it. A cache frees what it fetched of a file that it gave up.
- A device that starts on a full disk can delete files, and `sync` there gives up after its timeout. `status` names an update that does not fit, and says why a cache is over its size.
- A cache passes on files that it does not keep, to a member that reaches no other holder. Both need this release.
- Slow and flapping links carry large files, and `--timeout` does not trip meanwhile. On Linux, paths that drop packets over 1,200 bytes work. Stalled API clients hold bounded memory.
- On the mount, git's index goes with `HEAD`, its locks stay on their machine, and packed refs and stashes that were changed apart are merged.
- Commits in a SQLite log beat a deletion or rename of the database on an upgraded device, and each side of a log in conflict is saved with its own database. `get` of a busy repository gives no ref without its objects.
- Moving an ignored file over a synced one with several names, or the reverse, no longer changes the other names. Directories keep their times when a device gets new keys.
- An edit no longer shows ahead of the same program's earlier changes after a checkpoint, and a rename no longer counts as synced for a moment with one copy. `history` keeps its order, and an undo brings back a conflict's mode.
- An open file's saves follow a rename over another file, and moving your own conflict copy over the file ends the conflict. Names beyond a file's 400 links become another file.
- Damage to an open file's unsaved writes is reported, and what can be read beyond it is saved as `NAME (damaged ...)`.
- A lost rename no longer keeps its file's later saves from other devices. Renames and undos across an upgrade from 0.1.0 leave no second file. Joining again brings back an edit that 0.1.1 had given up.
- Starting a copy of a home does not lock the real one out. A keeper that missed a deposit makes its piece from the other two, once all three are upgraded. A killed `join` leaves no member behind.
- The console gives the hubs its ledger as soon as it starts. An idle hub exits when its disk fills or fails.
- Saves made after a `join` or a new circle survive an earlier backup that is copied over the home: `export`, `join` and `init --new-circle` bring them back, except under the hub policy.
- Joining the same circle again keeps files that only a damaged home had. `evict` names files that have no known holder.
- A device that has lost its index and part of a checkpoint says `catching-up`, and then refuses `history` and `rmdir` too. Nor does a new device take a member that is in doubt for up to date.
- `verify` and `export` fail on a home that has lost the start of a segment, or its newest one. `sync` keeps to its timeout after such damage, and `pin` fails if only a file's earlier version is here.
- Space is freed once a file that has left history is closed. A disk that drops out during a read stops the device, and is not taken for damage.
- Reading a SQLite database no longer deletes another device's log. Exclusive locking mode has the same protection as any other, and a cache fetches a journal that may be outdated before a program opens it.
- A git commit keeps its message when another device commits in the same working tree. Restoring a directory no longer redoes a move that was undone.
- On a cache, removing one name of a linked file that another device has deleted takes effect at once.
- An admin's first command after a change of hubs reaches the added ones, and an open console refills hubs that have new keys. A hub exits if its home is deleted or replaced.
- A TCP connection no longer starts 256 KiB ahead of a low `--download-limit`. Its first large transfer can take a round trip more.
- Just after two devices met, a deletion or a rename could be called synced a round trip early.
- A device that has lost part of its store no longer denies files that were uploading during a checkpoint, or serves a version older than you last saw. It refuses a rename onto a directory that may not be empty.
- `verify` fails until lost synced changes are back. `export` and `join` warn of a lost newest segment. A backup that is copied over a restored home no longer counts unreadable files as copies.
- An offline cache can rename, link and chmod a file that was renamed on one device and deleted on another.
- A SQLite log stays with its own database when a rival log is rescued or deleted, and when it comes back from a backup or at a join.
- `restore` no longer gives what an undo has just taken back, the file of a directory that was replaced, or an older file at a name that was last a hard link. It gives back a file that a link had kept from an undo.
- A git hook that copies or appends to a commit's message gets that commit's.
- The rename of a file whose content has yet to arrive stands after a kill or a power cut.
- The pages' buttons act only on what was listed, a slow restore holds up no removal, and no downloaded file becomes the page.

### Changes of behaviour

| Change | What to do |
|---|---|
| `put FILE PATH` keeps another device's version that nothing here has read, as a conflict copy. | To overwrite, or to put a backup back, add `--replace`. |
| A repeated `put FILE PATH` skips an untouched file, also after an edit on this device, a `put -` or a restore. It keeps both if both changed. | Add `--replace`. |
| `get` and `put` of a SQLite database take its `-wal` or `-journal` too. `get` deletes the local logs of a database that it replaces. | |
| `leave` fails if no member in reach can take a file that some member lacks. A cache of 0.2.0 takes none. | Switch a holder on. |
| A file that a cache renames after the others have deleted and purged it stays listed as lost, and `sync` fails. | Delete it. |
| Time that a device has not seen pass counts for a day at most, so one that is seldom on keeps history for longer. | |
| Moving a file over another device's edit makes a conflict copy if the file was saved before that edit was read. | |
| The unsaved writes of a device that joins again come back beside their file. Those to a SQLite database come back with its log. | Open that copy for the latest commits. |
| On a full disk, closing a file that stays mapped for writing fails. | |
| A device whose `ignored/identity/keys` is missing does not start. | Put that file back, or move `ignored` out of the home. |
| A listing of a large directory can get 503 `busy` from the API. | Try again. |
| `service uninstall` asks for the passphrase of a home that `install` moved to the keyring, and gives it back. Without it the service is removed, the home stays in the keyring, and the command exits 1. | A home that 0.2.0 or earlier moved stays in the keyring. |
| `restore` of a SQLite database deletes the replaced version's log, and brings back one that was deleted with it. | |
| `restore` and an undo leave out spent SQLite journals and git locks, and name them. | |
| `put` refuses a file that changes while it is read, stops at rules that it cannot save, and leaves out the device's own mount and home. | |
| `mv FILE LINK` moves into the directory that the link leads to, and refuses one outside the folder. `rm FILE/`, `put - FILE/` and sizes with a comma are refused. | |
| A command whose output cannot be written exits 1. | |
| `phrase` with no member or hub in reach asks first. | Add `--yes`, or `propose` in the API. |
| Evicting a device again exits 1, unless a hub or every other member is in reach. | |
| `export` exits 1 if its copy is not whole and current, and names the files. | |
| `sync` fails while files that the device means to keep do not fit. | Give a device whose disk is smaller than the folder a `--cache-size`. |
| Unsaved writes that cannot be opened fail `sync` and `leave`. | Delete the file that the message names. |
| Ignore rules apply inside `.git` only if a pattern names it. `NAME.bak`, `.old`, `.orig`, `.new`, `.tmp` and `.part` are ignored when NAME is. | If a rule such as `db/` held back objects, run `lockbox unignore REPO/.git`. |
| What `cp -r`, `rsync` or an archiver makes on the mount syncs once the copy has ended, or has reached 32 MiB. A SQLite transaction syncs once it commits. | |
| `join` refuses a sponsor that the home knows to be evicted. | `export` the home, and join with a new one. |
| In a git repository, a file whose new content is out of reach cannot be read at its earlier version. | |
| `restore-shares` remakes a lost share only after every admin's `refill`, and otherwise exits 3. | Skip an admin, or a revoked one, with `--without NAME`. |
| `offboard` also evicts devices that have left. It exits 3 if the hubs may have lost a circle, as does `enrolments end`. | Run it again once that circle has connected. |
| `refill`, `release` and changes of hubs exit 3 if a hub is absent. `hubs remove` refuses while no hub answers, or that hub is cut off. | |
| A hub that has lost its disk takes nothing from admins but the first, until it reaches another hub or the root home. | |
| After hubs are emptied, restored or moved, `admin evict` wants a device's id until its circle has connected, and the first `offboard` of a user exits 3. | Take the id from `admin devices`. |
| `admin locks` says `unknown` of a home that was restored, moved or exported, also under 0.2.0. | It knows again once a moved home has joined again, or an exported one has run and locked. |
| `--out` of admin commands refuses a link or a device. `admin evict --from` carries out no row that it cannot check again. | |
| Audits are of format 4, and say `did not confirm` for `never heard`. | Upgrade the program that checks them. Older reports still pass. |
| Once a device has joined again, 0.2.0 and this release do not read each other's record of its local copies and waiting undos. | After going back, or upgrading again, `get` each local copy afresh before you `put` it, and repeat the undo. |
| A hub that is taken back to 0.2.0 loses the pieces of homes that have renewed their keys since. | Run `admin restore-shares`. |
| A staff list that can be read in two ways, or has no rows, is refused. `admin evict` and `offboard` stop at a warning that is new since the question. | |

After upgrading, run `lockbox verify` once on each device, and `admin evictions` once in each admin's home, so that its ledger has every eviction.
Then run `admin refill` in the root home, with all hubs up.

### What the fixes cost

`get` and `export` sync each file, which makes a tree of small files several times slower. Copying a tree onto the mount takes about twice as long to become safe,
and making small files there is up to a third slower. A start with a member off answers after 0.9 s, one with no hub in reach 5 s after meeting a member, and one with a frozen member can take 20 s.
A SQLite database in WAL mode with `synchronous=OFF` takes 1.5 to 2.6 times as long to write, and fills history faster.

## 0.2.0

### What users gain

**No save is lost**

- A save replaces the version before it for good only once it is synced. A laptop that dies while sending one leaves the earlier version readable on every device, new ones and caches too.
- A save is called synced only once its second holder can show it without its author. The rename of a file that was never synced no longer lists it where nobody can read it.
- A saved edit of a file that was not on the device can no longer be lost, and a cache returns to its size after one.
- A file that a device keeps stays readable offline, at its earlier version, until the new one has arrived whole.
- git and SQLite find a state that once existed on the other devices, even if their writer is lost midway. That now covers deletions, large files and a `put` of a repository.
- An edit follows a rename also when the file has a conflict copy, is open, or comes back with a device that joins again. Another device's save at that moment
  no longer undoes a rename, or brings back a name of a hard-linked file.
- `put` no longer drops an edit to one name of a hard-linked file when the tree has another of its names. A file in conflict can be given a hard link, and
  an edit under one name no longer makes it change places with a conflict copy under another.
- A device that joins again brings back its hard links as links, and its renames of files that it does not hold. `ln` no longer fails while another device edits the file.
  What it brings back no longer stays as a conflict copy once an absent member supplies the original, and `export` has its old files before it has met a member.
- A file that is renamed on one device and deleted on another no longer stays listed when no member has its content. If one has, `status` and the warnings of a last copy count it.
- A write to a hard-linked file on the mount no longer turns its conflict copy into an ordinary file.
- Files that are deleted while two upgraded devices first meet no longer come back, and the others no longer vanish for a moment.
- A device that has lost its disk or its content no longer denies a synced file, or serves the version before it, when the record that it was synced is lost too.
  One that is upgraded while far behind no longer serves its old files without asking.
- A device that joins during a large upload lists the folder sooner. A circle's second waits for none of the upload, and a later one only for the names and directories that it changes.
- A new or returning device no longer misses part of the history when its first sync is interrupted.
- `sync` no longer says "Everything is synced" while a file that is not here has one copy, or while a connection is being replaced. A wait for a member whose disk is full times out.
- `sync` names the files that have lost every copy, without waiting for its timeout, and tells of all lost changes at once. An undo is called saved only once it shows. `verify` no longer names a file that is whole.
- A save over a conflict keeps the name even on a slow clock, and an undo gives back the further names of a hard-linked file. An eviction on a full disk leaves room for the next.
- A device that leaves or is evicted no longer stops now and then with a failure of its disk.
- `leave` warns of files whose content is not on the device, of files whose other copies are all offline, and of an undo that it would cut short.

**Lost devices and secrets**

- Under the hub policy, no key that opens a home is ever on its disk without the share, so an evicted laptop no longer opens from a free block. A device that takes
  up the policy later, comes from 0.1.1 or ends an offline allowance gets new keys by itself.
- `admin devices`, `evict`, `offboard` and the console say whether an eviction seals a device, what opens it again, and how many files only it has.
  `admin devices --unsealed` lists the rest. `admin locks` answers "yes" for a laptop that has been online since its loss.
- A device that vanishes is listed with the time at which a hub last heard it. `unlock --offline-for` no longer fails now and then while the device runs.
- An ignored file stays on its device whatever becomes of the rules: a conflict, an `rm -rf` elsewhere, a switch of branch or an editor's backup no longer sends it.
  `status` names the files that today's rules would treat otherwise, and rules that cannot be read. Rules may be in UTF-16 or a link to `.gitignore`, and a cache always keeps them.
- A new file is no longer ignored for good because its `.lockboxignore` had yet to arrive. The save waits briefly, or is refused as catching up.
- A file that a rule covers is no longer sent by a device that is catching up, or while git, tar or an editor replaces the rules, on that device or another.
- On Linux, a lock zeroes the memory that held keys and files, and the services stay out of swap. Under the policy, `status` says if a device cannot lock before a sleep.
- A page of `lockbox ui` that is open is emptied when the device locks or stops.
- `status` and `doctor` report a home that has been copied and runs on two machines.
- The audit of a large organisation under the policy passes its check. `init` and `status` tell a user whose enrolment has been ended.

**Faster saves, on more networks**

- On Wi-Fi, with its jitter and stray losses, saves and transfers are up to ten times as fast. A NAT that gives a peer a new port no longer slows them.
- A photo or a backlog gets its second copy three to four times sooner. A device sends most bytes once, and the members pass them on.
  A note no longer waits behind photos or an import, and nor does the receipt for another device's save.
- The first save after a start, a wake-up or a change of network waits two round trips, not five, and a frozen hub adds nothing. That needs
  upgraded hubs whose port is open for UDP.
- A save that is made while its device is downloading, or just before an eviction, no longer waits a second or more.
- A device that starts far behind opens an unchanged file at once, without waiting for all that it missed.
- Restoring a tree, `restore --device`, `conflicts`, a large listing and purging no longer hold up saves and evictions for seconds.
- Transfers give way at a policer, and add about 15 ms to a video call however many members they go to, where they added up to 500.
- Syncing goes on when a VPN lowers the MTU, also if large packets just vanish. A connection whose data is stuck is replaced within two seconds.
- A pair moves to a LAN that comes up beside a VPN, and to TCP where UDP is policed. A relayed pair moves within about 4 s when its hub freezes.
- A sponsor and the device that it has just admitted sync at once when no hub is in reach.
- A slow web proxy reaches the hubs although a firewall answers direct connections with a block page. A proxy's password may hold `#` or `/`,
  and `doctor` names a proxy that fails.

**History and undo**

- On a device that is new or has been away, history is in order, so `restore` does not go back too far and an undo finds what was replaced. An undo that is repeated on a cache writes nothing twice.
- A deleted file's history can be read and restored while an ignored file has its name.
- An undo goes on when a member returns with more of the evicted device's changes. It could end before they had arrived.
- `restore --device` gives each side of a conflict its own name back, and brings back a file that was renamed on one device while it was deleted on another.
  A second one, from an earlier time, also takes back the renames that the first left.
- `restore` brings back deleted hard links, of a file or under a directory, and both sides of a conflict that `rm -r` removed on the mount.
- `history` and the page of deleted files list a deleted hard link. `history --purge DIR` also covers files that were moved or linked into DIR.
- A kill just after history was purged or had expired no longer brings it back as damage that `verify` cannot repair, even on a full disk.
- History keeps the newest whole version of a file whose current one is damaged or absent, so `restore` can bring it back if every copy of that is lost.
- `verify` waits for the members in reach to say what they have. It no longer fails on old versions that went with an erased disk, once no member has them.

**Caches and pins**

- A cache keeps the day's work through a search or a backup of the folder, and leaves room for your own saves. It lists all of a file's history, but no longer fills with it.
- A pinned file that two devices save in quick succession stays pinned, and no longer keeps other caches over their size.
- `ls -l` and the page call a pinned directory awaited until its files have come, and `ls --json` gives it `local: false` meanwhile.
- A pin outlasts a program that saves by deleting its file, and the loss of `store/`.
- `status` names a file that does not fit, and says why a cache is over its size. On a cache it names an offline member that a second copy rests on.
- On a cache, an undo or the restore of a directory names what cannot come back, and repeating a `put` saves nothing again that was dropped.
  A cache whose index is rebuilt no longer calls its dropped files damaged.

**The mount, commands and upgrades**

- Commands take paths as other programs do, inside the mount and into it. The page can pin and unignore, and says all that `status` does.
- The page resolves a conflict under the name that was pressed, if the file has several. A device that is killed while its mount is busy no longer hangs until `umount -f`.
- On the mount, a directory's time no longer goes back when the device restarts. A laptop sleeps although a program waits for a file that is not here, and programs
  that were paused for sleep go on if the device dies.
- Open files share a bound on memory: 3,000 writers take 250 MB in place of 2 GB. An idle device with a million files takes less memory.
- A passphrase opens its home with its accents in either Unicode form, a byte order mark or spaces around it.
- An upgrade from 0.1.0 checks its room first, and changes nothing if there is too little. The packages restart the system's services, and name the devices that still run the old program.

### Changes of behaviour

| Change | What to do |
|---|---|
| Restoring a large directory takes effect in steps. If it fails midway, some files are back already. | Run it again. |
| Editing a conflict copy of a hard-linked file changes that copy under all its names. | Nothing. |
| Homes and the sync protocol are in format 3. No files pass between a device of 0.1.1 and one of 0.2.0. Both say which to upgrade, and the old one still hears of evictions. | Upgrade all of a circle's devices together. |
| Unrelated saves may overtake each other on their way to other devices. Those of one program, repository or database do not. | Run `lockbox sync` between two programs whose order matters. |
| A device that lacks an edit's content shows the edit once two members have it. With no room on any second member, it goes on showing the earlier version, and `status` says so. | Free some space. |
| Every command but `lock` refuses a device that runs another release. | Restart the device after each upgrade. |
| A home of 0.1.0 is converted only with about four times its index free, and a conversion that has begun is not taken back. | Free what the device asks for. |
| A device restarts once, and mounts its folder again, when it takes up the hub policy, is first upgraded under it, or ends an allowance. Earlier copies of a home under the policy then no longer open. | Tell users before you set the policy. Back such homes up again. |
| Under the hub policy, `init` and `join` need two of the circle's keepers. | Connect to the organisation's network first. |
| Under the hub policy, `init --new-circle` leaves the old circle, and with `--no-enrol` needs an eviction and a release. | Ask an admin for `lockbox admin release`. |
| In an organisation, or if the folder has ignore rules, a device of an earlier release cannot join through an upgraded one. | Upgrade it first. |
| In a folder that has had ignore rules, a device takes no new file until it has caught up. | Keep a new device online until `status` no longer says that it is catching up. |
| `admin evict`, `offboard`, `release` and `approve-phrase` exit 1, not 3, if absent hubs kept them from signing what was asked. | Run the command again when the hubs answer. |
| `admin locks` refuses a time in the future, and says `unknown`, not `no`, of a device that an eviction would not seal. | Upgrade the devices that `admin devices --unsealed` lists. |
| Audit reports are in format 3. Earlier ones still pass the check. | Check new reports with the new program. |
| In a directory of the mount, a relative path starts there, `ls` lists that directory, and paths are printed with a leading `/`. | In scripts that run there, start paths with `/`. |
| `--cache-size`, `--history-days` and `--history-size` are remembered. | To go back to the defaults, give `--cache-size 0`, `--history-days 30` or `--history-size 4GiB` once. |
| An undo, or the restore of a directory, passes over files whose content is only on offline members, marks them `not-here`, and fails. | Bring a member online, and run it again. |
| `pin` refuses a symbolic link, which kept nothing. | Pin what it leads to. |
| A pin holds its name after the file is deleted or moved. | `unpin` the name. |
| A cache drops most old versions even if no other member has them. | Keep one device without a cache if you want all of history. |
| `status` is not `safe` while a pinned file has yet to arrive. `disk_full` is false if only some large files do not fit. | Read `pinned_absent` and `unfit`. |
| An edit of a file that is not on this device waits until the whole file has come, or fails at once if it cannot come or does not fit. So do a restore, and a move over another file. Such an edit could be lost before. | Pin the files that you will edit offline. |
| Removing an ignore rule no longer syncs the files that it covered, and nor does repairing rules that could not be read. | Run `lockbox unignore PATH` on the device that has them. `status` names them, also any that the last release had yet to send. |
| On the mount, an ignored file stays ignored if a rename only adds to its name, as in `.env.bak`. | To sync it, use `lockbox mv` or `unignore`. |
| A `.lockboxignore` that is a link, or is in UTF-16, now holds. If it cannot be read, as when the link leaves the folder, new files in its directory are ignored. | Look at `lockbox status` after upgrading, and repair the files that it names. |

### How to upgrade a fleet

These steps hold for both earlier releases. From 0.1.0, also read the changes of [0.1.1](#011), and open the hubs' and devices' ports for UDP. With no organisation, start at step 3.

1. **Upgrade all the hubs in one sitting.** Their homes open as they are. Devices that are not upgraded go on hearing of evictions, and unlock as before.
2. **Upgrade the admins.**
3. **Upgrade every device, and restart it**, all of one circle's together. It converts its home, and there is no way back. [Installing](../docs/install.md#upgrading) has the details.
4. **Under the hub policy**, follow `lockbox admin devices --unsealed` until it is empty. A device of 0.1.1 is sealed only once it has been upgraded and has run near the hubs.

## 0.1.1

This release has format 2. Its programs and packages still call themselves 0.1.0.

Homes and the wire are now in format 2. Old and new devices do not sync with each other, and an upgraded home cannot go back.
Read [how to upgrade a fleet](#how-to-upgrade-a-fleet-from-010) first.

### What users gain

**Files and space**

- A new device lists the folder within seconds, and fetches first what is read, from the members that can send it soonest.
- `up --cache-size`, `pin` and `unpin` let a disk be smaller than the folder. `history --purge` frees space.
- A `.lockboxignore` keeps the files that it matches on the device that made them, encrypted, with no history. `ls`, `status`,
  `leave` and `evict` show them.
- A device's memory and its time to start no longer grow with the number of files. Its metadata no longer grows with the number of saves.
- New content is compressed where that pays, and padded so that a disk does not show exact sizes. Existing files are left as they are.
- A small edit sends a few kilobytes, not a whole chunk.
- A save waits less than half as long during an import, an eviction or a join, and no longer waits for `rm -r` of a large tree.
- An edit follows a rename made on another device. A change of attributes no longer conflicts with an edit, or undoes a deletion.
- Damage to one version no longer hides or blocks another.
- If a save loses its only copy before it is synced, the version before it comes back, and whatever waits for it fails with "a change was lost".
- `put`, `get`, `export` and tar streams keep holes. `PUT /v1/tree` takes hard links, sparse files and bsdtar's attribute names.
  It saves nothing until the stream has ended, so a stream that is cut short must be sent again whole.
- `export` works on a read-only disk, and never writes to the home. Files put from Windows are not writable by everyone.
- Homes work on file systems without `fallocate`, and under Windows' rules for open files and full disks.

**History and lost devices**

- History counts the space that it really takes, so large files that change a little keep theirs.
- A flood of saves from another device no longer pushes its earlier versions out of history.
- `restore --device` finishes what an undo with too late a time began, and goes on as absent members return. It lists the changes
  whose dates it cannot trust.
- Thousands of versions under one name, or directories nested without end, cost a device time only in step with their number.
- `evict` and `leave` name the files that only that device holds.
- `init --new-circle` keeps history and conflict copies as they were, and warns if the home lacks some content.
- A device that joins again drops its old wraps without waiting to catch up, and `verify` tells of any change that it could not bring back.
- `lock` clears a running device's keys and files from memory, and `unlock` brings them back.
- Under `admin policy --unlock hub`, devices lock before sleep and need the hubs to unlock. Evicting a sleeping laptop then seals its files.
  `admin locks`, the console and the audit say whether it has been unlocked since it was lost. `unlock --offline-for` covers travel,
  `admin release` a mistaken eviction, and `admin restore-shares` the loss of hubs. Hubs notice when one of them is rolled back to a snapshot.
- A device that has started, woken or been cut off waits up to five seconds for a hub before it syncs. So it hears of an eviction
  before it meets the thief.
- `status`, `doctor` and the page name an absent holder of second copies, a member's full disk, a file held open, and members that disagree.
- A sponsor refuses a join that would make the membership log too long for members to agree.
- The error for a mistyped phrase says which word to check.

**The mount**

- Writes to a file that stays open survive a crash after five seconds, and appends sync as soon.
- A save that finds the disk full is repeated. Closing the terminal of `up` saves open files. `status` names unsaved files.
- A stale editor's save makes a conflict copy even if another program has read the newer version.
- A write that fails whole no longer makes a version of the old bytes.
- A file that is open for writing keeps its name on that machine until it is closed.
- Changes from other devices reach inotify, and move directories' times.
- The mount makes hard links. Inode numbers, and files that are open, follow a rename made on any device.
- The root keeps its mode and modification time across restarts.
- Desktops do not thumbnail or index the folder.
- Programs that use the mount are paused while the machine suspends. They could prevent it before.

**Networks**

- Members that are not on one LAN sync over QUIC. Saves pay for neither slow start nor lost packets, and transfers fill a lossy link.
- A save goes ahead of the copies of earlier saves and of transfers, to whichever members those go.
- Devices behind home routers connect directly once a hub has introduced them. `devices --json` gives each member's `path`.
- A relayed save takes less than half as long. A device that saves through a hub may keep up to 72 more connections to it.
- Hubs can be reached through the proxy in `HTTPS_PROXY`.
- Devices send a hub's host name in TLS, so a firewall can allow it by name. A web server at a hub's address is reported as such.
- LAN discovery stops announcing, says goodbye, and on Linux no longer takes unicast queries from Avahi.

**The pages, the service and the API**

- A button on the web pages acts once, and only on what its page showed.
- Pages give the cause of an outage, recover from it, and tell apart devices of one name. They search files, list deleted ones,
  follow an invite, and name the admin.
- The service stops while the keyring is stalled, and does not repeat a dismissed prompt. The units work from systemd 247.
- Idle clients of the API and stalled downloads cannot exhaust descriptors or memory.

**Admins and hubs**

- Each circle is kept by three hubs, and a starting hub serves devices at once. So hubs recover from a blackout in seconds.
- A device that changes its address asks for news of evictions before it syncs again, as one that wakes does.
- When thousands of devices return at once, a hub first serves those that have missed an eviction.
- A frozen hub's devices move to another within four seconds. A hub list may have 255 hubs.
- `admin offboard` evicts all of a leaver's devices and ends their enrolments.
- `admin enrolments` lists enrolments and staff who never started, and ends any. `admin admins` lists the admins.
- `admin devices` shows each device's version, system and unsynced files, and takes `--not-seen DAYS` and `--unsynced`.
- Each request for a new phrase shows in the console and on the user's other devices.
- A root key's home that is restored from a backup undoes no revocation or change of hubs.
- `enrol --from` names totals and other rows that are no person. `evict --from` warns of a user's last device.

### Changes of behaviour that scripts must follow

| On a device | What to do |
|---|---|
| `put` leaves alone a file that changed only in the folder, and makes a conflict copy of one that changed there and locally. | To overwrite, give `put --replace`. |
| A write of ignored files succeeds once they are saved. | If you need two copies, give `--wait synced`. |
| `ls -l` has a new column, `HERE`, before the path. Times are printed with their zone. | Use `--json`. |
| `status` is not "safe" while a file that is not here has one copy, or until another device or a hub has an eviction made here. | |
| `doctor` fails on an absent holder of second copies, a member's full disk, a file held open, and members that disagree. | |
| A name that two devices have had is refused. | Give `evict` and `restore --device` an id. |
| `restore --device` exits with 1, and the API answers 409, if something cannot come back. It refuses a time in the future. | |
| `--history-days 0` keeps no history, and `--history-size 0` only what a thief must not push out. Both meant the default. | For the default, leave the flag out. |
| In an enrolled home, `init` must be told whether to stay in the organisation. | Give `--enrol FILE` or `--no-enrol`. |
| A new home's passphrase, typed or in `LOCKBOX_UNLOCK_FILE`, needs 12 characters and must not just repeat or count. Existing homes open as before. | Use a longer secret, such as `head -c 32 /dev/urandom \| base64`. |
| At a terminal `up` prints sentences. Elsewhere its `key=value` lines give a peer's name and short id. | To wait for the mount, look for `msg=mounted`. |
| The directory under the mount is read-only. If it has files in it, `up` syncs and waits for them to go, where it used to exit. | Move them away. |
| The mount's type is `fuse.sshfs`. | Find it in the mount table by its source, `lockbox`. |
| A conflict copy of a git branch is a branch, `main-conflict-from-DEVICE-TAG`, so git goes on working. Existing ones are renamed. | |
| A path holds at most 1,024 names and 32,767 bytes. | |

| In the API | What to do |
|---|---|
| Unknown, empty, repeated and unreadable parameters are refused, and so are stray bodies. | Remove any that you send. |
| Deletions, moves, restores and `mkdir` honour `If-Match` and `If-None-Match`. | |
| `If-None-Match: *` on a name that is taken answers 412, not 409. | Go by the `code`, which is the same. |
| Unknown routes and bad ranges are answered in JSON. | |
| `PUT /v1/tree` refuses a stream with no end. `GET /v1/tree/FILE` gives the entry the file's name, not `.`. | |

| For admins and hubs | What to do |
|---|---|
| New enrolments expire after 30 days. | To hand them out later, give `admin enrol --days N`. |
| `admin approve-phrase` needs the code that `phrase --forgotten` shows, and a confirmation. | Add `--code` and `--yes`. |
| An admin command that lacks some hubs' answers names those hubs and exits 3. So does `admin revoke` if one has not heard. | Run it again when they answer. |
| `admin evict` refuses a name that two devices have had. | Give an id. |
| An eviction whose circle has no member left is `no-members`, not `complete`. | |
| The audit also has joins, phrases, enrolments and admins. | Pick its rows by `kind`. |
| Staff lists hold at most 200,000 rows and 32 MiB. | Split a longer one. |
| A hub refuses 0 for a limit, which meant the default. | Leave the flag out. |
| With more than three hubs, the metric `circles` counts only a hub's share, and `--circles-per-user` applies on each hub. | |

### How to upgrade a fleet from 0.1.0

With no organisation, start at step 4.

1. **Upgrade all the hubs in one sitting**, since old and new hubs do not talk to each other. Their homes open as they are. They come
   first because an old hub cannot give the answer that ends a new device's five-second wait.
2. **Open each hub's port for UDP** as well as TCP. Without that, TCP works as before.
3. **Upgrade the admins.** Keep to 64 hubs until every device is upgraded too.
4. **Upgrade every device**, all of one circle's together, since 0.1.0 can neither sync with a new device nor read new content.
   Free twice the size of `store/index-*`, and start the new program. It converts the home, and keeps its files, history and
   unsynced changes. There is no way back. [Installing](../docs/install.md#upgrading) has the details.
5. **In a circle with no hub**, upgrade the other devices before you rely on an eviction reaching them.
6. **Wherever a device's port is opened or forwarded**, do so for UDP too. On macOS, run `service install` again to get a log.
7. **Turn on `admin policy --unlock hub` last**, if you want it. 0.1.0 cannot open a home that is under that policy.

## 0.1.0

The first release. It fixes format 1 for homes and for the wire.

- A folder that syncs directly between one person's devices, through a FUSE mount, the command line or a
  local HTTP API. Devices store only ciphertext, under keys wrapped with ML-KEM-768 and X25519.
- Joining by invite code, leaving, and eviction by the owner or by an admin. Each device then rewraps its
  own store.
- Conflict copies, 30 days of history, and one command to undo what a stolen device changed.
- Hubs that replicate membership logs, introduce devices and relay between them. They hold no files or
  content keys.
- Web pages for staff and for the helpdesk, CSV enrolment and eviction, and signed audit reports.
- `.deb` and `.rpm` packages, and archives for Linux, macOS and Windows.
- `lockbox-lab`: workloads with faults, a seeded simulator and benchmarks.
