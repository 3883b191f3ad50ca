# Leads that nobody has followed

The first sections have what the fixes to 0.4.0, 0.3.1 and 0.3.0, format 4's changes, the depot, sites and sign-on leave open. The rest is what the testers of January 2027 suspected or had no time for, by topic.
Those have no scripts, and were written before format 4. Leads about mechanisms that it deleted are gone, and so is what [the outside check](outside-check.md) and later tests have since tried.

## Left open by the fixes to 0.4.0

None has a script. These may let someone in, or lose work, and come from reading:

- A revoked admin's circle is let in if its user has a later enrolment that is unused. An altered admin program can set a suspension's turn to its maximum.
- A stolen member can invent chains without bound. A bound needs honest chains to be retired first.
- `admin revoke` in a restored home, with no hub in reach, revokes only the key that the backup knows.
- An eviction that a token of 0.4.0 left pending is lost if the token is revoked first.
- The directory's grace runs while the server's certificate has expired, or the directory lacks its new token.
- A removal's listing does not find damaged bytes in a staying hub's pack. A former keeper that lets go after `hubs add` takes the others' books for proof.
- With only two hubs, a device that is quicker than the other hub leaves an emptied one without its backups' earlier shares. An evicted standby's pieces are not mended or moved with the hubs.
- A rescue suspects a second standby whose share it cannot put together, and says nothing of a former standby's unreadable piece.
- A device whose checkpoint is over 3 MiB writes no inventory. `status` says so.
- `init --org --new-circle`, in a copy of a home that was made before its first start, may retract the original's device.
- Before Linux 6.6, a partial read through a writable handle can pass for a reading, if the file is open already or has the size of a database.
- The gap that a dropped plain file leaves in a unit is not noticed after a rebuild of the index, or on a device that joined later.
- Two admin servers in one home may both act on one `Idempotency-Key`. A late repeat with no key can end a newer release, or undo another admin's quota.

Seen, mostly once:

- `mv OPEN-FILE f; rm f` leaves another device's unread `f` only in history.
- An unfinished copy overtakes its program's earlier files that wait for ignore rules. `get DIR` writes ignored files under their true names.
- After a start, the old name of a file whose rename waits behind a large file still opens.
- After a rename, an edit and a forced purge, `recover` brings the file back whole, and yet fails for it.
- With one of three hubs down, a device that joined after an old eviction cannot `leave`.
- An idle hub notices a failed store only at its next read or upload, and answers `/healthz` with 200 until then.
- At 20 kB/s down, a rescued machine that is still fetching adds nothing to its inventory.
- A repeat with no key of an approval that succeeded gets an error. A sign-on that is cut short in a home with an earlier circle's files needs `phrase --forgotten`.
- bsdtar gets a doubled attribute from `GET /v1/tree` if its name has `=` or `%`.
- On an overloaded machine, a read through a cache was cut short, on 0.4.0 too. A `put` on a device that had just started said that it had stopped. Neither is traced.

Of units: a state with no sum is not gated by a seal, and `verify` cannot judge it. A repository that is restored beside its former conflict copy is not in `conflicts`. The page offers to restore inside `.git`, and then refuses.

The simulator never refills stranded parcels. Nothing has run under a cap on memory.

## Left open by the work on the fleet's speed

None has a script. These come from reading:

- A hub that has yet to hear of a revocation takes that admin's revival of a standby, and the others take it from that hub.
- `admin revoke`, run again, closes an admin's grants with no check for emptied hubs.
- A device's clock that is over a minute slow lets a backdated join count from its date after an upgrade.
- A title that fills the users' column and another, in a list of logins or devices with no blank row beside it, passes for a bad row.
- `hubs site` with several addresses counts circles and not pieces. A standby that was lodged by a founding which has not started can have all its keepers moved at once.
- When `recover` goes on at another keeper, its verdict may not name content that only the first had.
- A new open file under a whitelist takes its name at `sync`. `t=$(mktemp); slow > $t; mv $t ignored` has no guard, since `mktemp` has closed the file.
- After a lost index, a plain `sync` with nobody online waits out its timeout before it says so.
- A refill of a unit does not wait for an index whose content the refiller lacks.
- An inventory's batch drops its items in silence if the store has dropped chunks meanwhile, until the next session.
- A circle of 33 or more, from joins made apart, refuses the rescue of one lost device, while `status` says that a rescue would work.
- A sender with a bucket reads 4 MiB ahead for each visit, outside the budget.

These were seen:

- After `rm OPEN-FILE`, or `echo x > OPEN-FILE`, its synced bytes are in history only under the `unfinished` name. `lockbox cat` does not find a new file that is open on the mount, even after `sync`.
- `mv OPEN f; mv f g` shows f's old bytes as g on other devices until the close. Open files whose names share 220 bytes share one `unfinished` name.
- `status` takes 1 s, against 0.03 s in 0.4.0, while a program writes through a mapping of 200 MB. `put` of a changed tree from a new local path is two to four times slower than it was.
- `put` of an ignored repository from an export, by its own directory, sent an empty `.git` to the other device.
- A device that is briefly out of descriptors exits, and blames its disk. With the last other member just gone, a save waits five minutes for the inventory, and not 10 s.
- With a hung bucket, `hubs remove` takes a minute to refuse. A rescue's counts of files can exceed the folder's.
- With hubs and devices both starved, a read once failed for content that was in a swamped depot.
- With 14 busy loops on its one core, the small swarm's devices once did not attach again in time.
- On a long lossy link a refill may be slower than it was: 42 s against 32, over five noisy seeds.
- A slow member that deposits for its author costs more than a dead one. A slow hub still relays, and a slow disk sends nobody away.
- Seed 7132 of the simulator gives either of two digests.
- A repeated export fails once an ignored file has become a directory, and keeps a copy of each ignored file that has changed. One ignored name of over 235 bytes that is exported alone is shortened.
- Moving the directory of an open file into a unit leaves a spare `unfinished` copy there.
- A rewrap of 20,000 files took 0.24 s, against 0.19 s in 0.4.0. `recover`'s memory has not been looked at.

## Left open by rescue, laptops and the fleet

- The simulator has no units, so rule 12 has only unit tests and the model.
- The `unsent` notice does not count a rewrite that is still open.
- On busy links, the p90 of a refill's small saves rose from 1.0 to 1.3 s with the changes for them, and which one did it is not known.
- A rescue's count of listed files once varied while unkept saves arrived. Why an envelope was unreadable in seed 9200008466 of `mishap-three` is not traced.
- A flood of small saves that is passed on over QUIC to a device with a download limit may delay its receipts, as it did over TCP.
- Once, `verify` on a device from a backup called damaged a file that an evicted device had never finished sending (seed 8009). It is not traced.
- The share that `status` gives of a file which has grown while it crosses in parts is too low.
- A start with many inventories has had no load test of its own. A hub sends `Standbys` again though nothing has changed.
- A save after an import takes about 48 ms or over 130, with or without a standby. A farther depot may be chosen.
- NetworkManager's script has run only from the .deb, on a wired link. On WinFsp, by reading, opening an absent database or waiting to catch up can still stall the drive.
- Ignore rules add about 30% to the mount's work for a new file. At 200,000 files the page of deleted files, a search and any `pin` each take over a second.
- Snapshots are about 40% of devices' syncs in a fleet. Relayed streams never resume TLS. The lab's hubs collect garbage less often than real ones.
- Hubs that are nine tenths busy still miss 3 to 6 points of saves after a fault. An idle device takes 2 to 4 s to leave a hub that is cut off.

## Left open by the depot at real sizes

Seen, and in 0.3.1 too:

- After a kill during the `put` of a tree, editing the local files and putting them again makes a conflict copy of each that the first had saved.
- `put` of a `cp -a` of a local copy brings back files that another device has deleted or moved.
- A save as vim and emacs make it, and a log's rotation, deposit the old bytes and the new ones whole. With a small quota the other device lists only the backup until all has crossed.

Seen:

- A deletion that follows a file that does not fit is not applied, and `sync` names only the large file.
- A metered `sync` says that the depot cannot supply changes that only wait to be read.
- `sync --wait deposited` waits out its timeout for a file that is in parts, and takes 22 s when a member has just frozen.
- For some seconds after a start, `--at-risk` calls the depot unreachable.
- In `two-shores`, 0.9 points of saves are not there, and the p99 of a deposit is 3.4 s. Neither is traced. QUIC has no test beside a web proxy, and has not run on Windows.
- A file of up to 1 MiB is never a draft, so its saves fill a quota of a few MB.

By reading:

- The listed rooms do not show the book's bound of about 110,000 parcels. A thief that sends no marks can fill the room for parts. Only its depositor merges a parcel.
- Neither the simulator nor the model has offers, a keeper that lists no marks, or the loan of shared room.
- No base is due for an edit that builds on a replaced difference, so a third device needs one more turn. A restart just after a quota has grown leaves a file in parts.
- A file with one copy goes in no parts while the header of another device's save over it is here. If that device stays away, a third gets neither by turns.
- On a third of a core, `TestSmokeWithRaces` had not settled after its minute, and its audit then reported lost writes. That is put down to the unfinished run, and not proved. On half a core, logs differed for over a minute in `TestAllDormantDevicesReturnAtOnce`.
- A waking and each new flow mark the index as changed. Its snapshots are 18% of a mass return's CPU.
- A hub's TLS takes a key of small order, for which anyone can sign. So a zero key must never stand for nobody. One such comparison was read, and is safe.

## Left open by the fixes to 0.3.1

- Each sign-on adds a file to the register, which each round lists and each command reads. At 20,000 a sign-on costs 0.4 s of CPU, and at 120,000 it would cost over 2 s. Gathering the files needs a time of arrival for each notice.
- The wait at a waking has not been timed in `rough-day`, nor the second fsync of a draft.
- The cost of an open undo's pass at each start is not measured.
- A refill that is cut off half sent can stop other devices from refilling, so a unit in it is empty until its author is back. That was seen once, in a test.
- By reading, a unit's state whose sum has been forgotten is not compared with its last seal before it is copied. A purge after a rebuild frees a deleted file that an absent cache may have renamed.
- The stand-in's search for groups is not cut into steps.
- The runs across machines in `docs/performance.md` may have had no UDP.

## Left open by the fixes to 0.3.0

Models found these while they wrote and tested the fixes. Seen, and not traced:

- Beside 0.3.0, recorded load showed a unit merged file by file, and a conflict copy without its empty files. That was before the seal decided what shows.
- A synced `rm -r` once left its directory, empty, on every device. It did not show in a second run.
- `sync --wait deposited` times out after an index is rebuilt, and sometimes on a device that was killed just after joining.
- The agreement to `recover` two devices that worked by turns is only in memory, so a restart between the two calls needs the first again.
- `export` refuses where a file has become a directory. The list of deleted files lacks what a large `put` left out.
- `restore --at` once swapped the sides of a conflict between a file and a link, and once gave a false `beyond-history`.
- After `recover`, a unit's two sides once traded names around a restart.
- `recover` can call work incomplete for a replaced move whose bytes are lost, though the file is whole.
- A side that was dropped as equal to its rival can show again, in an older state, as a spare copy.
- A power cut just after an unsaved `tar` whose marker came last leaves the marker without the files.
- `verify` can pass on a device whose unit is as broken as that of one where it fails. `admin serve` logs nothing when its role expires.
- On 0.3.0, some orders of vim's steps on two devices lost synced lines. That did not repeat, there or since. [A like race on three](bugs/three-saves-at-once-drop-one.md) has a likely cause, which is fixed.
- `put --wait deposited` exits 3 in the middle of an upload on a slow link with seconds of buffer.
- With a spare laptop in a drawer, a chain of differences pins every earlier parcel, until the quota refuses a day's work.
- After an index was rebuilt, the headers of 9,000 files filled a depot of 3 MB, which 0.3.0 did not do.
- With `journal_mode=OFF` and `synchronous=OFF`, commits just before a fatal transaction are only in the malformed copy.
- Repeating an eviction that emptied hubs have put off signs another record.
- `sed -i f; mv f g; echo > f` keeps the device's own edit as a conflict copy. A file that is moved out of a unit's scratch name can stay ignored. A few odd patterns, such as `a**/`, match otherwise than in git.
- After a refill, leftover `COMMIT_EDITMSG` files bring back dropped conflict directories on that device.
- Devices once disagreed after a former unit's name became a file and `restore --at` ran. Beside 0.3.0, a unit twice showed a state that no device had, for a short time.
- `restore` of a deleted conflict copy of a conflict copy says "no such file". A metered device says that the depot cannot supply a change which is there.
- A metered device that was restarted after another's edit of 3 MB once did not get it by `cp` within 40 s.
- About 230 runs of random restores left these untraced, most seen once or twice. `rm -r` of a former unit gave "Directory not empty". `restore --at` left an empty copy of a bundle, and swapped the sides of a conflict after a chmod. `restore DIR` gave an older file after two new circles. A rebuilt index revived a former unit that 0.3.0 had deleted. An undo said `busy` with no program running. Some left spare copies.
- `restore --at` can remove a refused unit's conflict copy. After an upgrade from 0.2.1 it gives `beyond-history` around hard links.
- A backup of a device of 0.3.0 did not unlock after `policy --unlock local` and a new key for the only hub. After all hubs were lost and then changed, `admin release` once said that a device had not asked, though it had.
- `rsync --delete`, or `rm -r` and copying back, drops an unread conflict copy, though the main version returns. Moving an ignored `.env` into a bundle sends it.
- After another device's `git gc`, the copy that `rsync --delete-after` leaves has that device's commit in no log. With `*.log` ignored, a copy of a LevelDB store that is done again after ten seconds leaves its log unsent, and `status` names it.
- A `put` of a unit from a disk that could not take its links makes a needless conflict, and the side without links has the name.
- After `unpin`, a metered device still fetches what it had asked for. A full hub with others waiting closes a client whose first byte takes over 500 ms. An enrolment that was written before the hubs first started looks to them like a loss of their disks. All three are by reading.
- `get` drops new empty directories in a unit, and fails if several edited names share their first 100 bytes.
- Five of nine runs of random projects were flagged, none for a lost write. A refill of an empty store added an empty directory. With history off, 0.3.0's `rm -r` of a marked unit can leave empty directories.

By reading:

- A program that reads a file a second time, writes nothing else, and then saves a text that keeps no line and at most half the words, replaces the edit. So does one whose backup goes through a mapping. A partial read of a small file that is open to write passes, if the process reads as much elsewhere.
- A glance through a mapping still counts as a reading before Linux 6.6, on other systems, and while the file is open to write. A name keeps only four unread versions that were deleted. A cache revives a purged file while a member has been off since before the deletion. A file that `put` or `rsync` left ignored is sent if its directory becomes a store in that run. A second `rsync --delete` removes the copy that the first has left.
- A lost device's side of a repository that was deleted here can lack files after a restart, if that side left the index alone or has no sum.
- Once the root key's home has refilled emptied hubs, `admin enrolments` and `suspended` lack, in silence, what only a third admin's home has. `--yes` and the API tell no other admin of an eviction that is being confirmed.
- `conflicts` does not list a repository that comes back beside its older copy.
- A hub that is cut off between answering `hubs remove` and getting the list keeps its pieces, and nobody renews. A backup with a shorter allowance shortens the one that admins see. If both copies of a block of a sole hub's books are damaged, only its log says so.
- An upload makes its directory again if that is renamed meanwhile.
- A device that has only received a unit can still publish a part of a state, by taking its directory for apart or by copying a torn side. A joiner whose ends wait for content may copy a mixture of nested sides. A bystander whose state has no sum does not notice a rolled-back home.
- A change by 0.3.0 in an unmarked unit still gets a conflict copy if it comes before any upgraded device has noted that its author knew the unit.
- A device that never runs for 24 hours never gives up a damaged parcel. `verify` does not read the draft of an open file.
- The twins of a sole hub's books are not counted in its reserve at a checkpoint. With the policy off, an emptied hub whose fellows hold different generations of a share may stay `refilling`.
- For an instant a save is called deposited though its parcel's only recipient has left, unknown to the author (seed 7390007078).
- A unit with over six SQLite logs, or one that 0.3.0 has upgraded, still forks at a late upgrade.
- [The seal](unit-seals.md) does not gate a state with no sum, nor one change to a large unit whose sum is forgotten. After a rollback, a forgotten change of modes alone still merges.
- The root record still notes what is not pending as firm. A due checkpoint can wait for the next change. `sync` beside a writer that outruns the link may never end.
- A pin on a metered link may fetch too few of the saves that an edit follows.
- A move of more than about 50 entries across a unit's edge goes in steps, each a state. A held unit can still change sides for a caller with no process id.
- Trashing and pasting, and a loose ref copied over `packed-refs` were not tried.
- A former personal hub that was down at `adopt` serves until a device tells it.
- Replaced versions stay in the depot while the only collector is metered or nearly full. One bad bit in a capsule voids every slip that shares it.
- An unlock through a keeper and a former keeper, both removed since, may read `no`. If every hub's commits take over 7.5 s, all turn devices away.
- An uninformed hub waits for the root key's home for good, even if that is lost.
- On macOS the record of a lock outlasts a new login. No lock, and no packaged hub, has run under a real systemd.
- Logs that come through the API are not checked for a super-journal.
- The whole fleet's saves that never settled, and its three slow rewraps, did not repeat with 24 starved devices.

## The simulator's seeds

Of the sixteen that failed around 0.3.0, 4200074262 has no known cause. It fails at 3d444a59. [Later seeds](bugs/simulated-schedules-fail.md#open) fail under the stricter checks.

Outside the simulator, `v2-cache-fills-with-history` once left 73 MB in a 20 MB cache after 15 s, at a load of about 300. It passed the next time, and the cause is not traced.
An upgrade and a `restore` can fold one SQLite log at the same time. The loser now succeeds if the log is gone, but nothing keeps the two apart, and no test forces it.

## Left open by format 4

Losses:

- [Units](units-under-faults.md#what-is-left): a disk that is rolled back to a snapshot, and changes a unit in three runs apart, merges with the run that it has forgotten. With history off, an index that is rebuilt beside a parked fork hides the unit or shows an old state, until a peer is met.
- [The mount](every-write-is-drafted.md#what-is-left): [hearing `syncfs`](hearing-syncfs.md#what-is-left) has been tried only on Linux 7.3, as root. On older kernels a frozen device may hold up the machine's `sync`. A copy needs up to 64 MiB more room for its draft, and fails without it.

Fleet policy and rotation:

- `admin root` goes on counting a running device of 0.2.1 until a hub next advises it, which can take an hour.
- A device of 0.2.1 that is refused an allowance quotes the reason, but advises `restore-shares`.
- Not tried: a rotation with thousands of devices connected, all of which renew their keys at once.

## Left open by the depot and sites

None has a script.

Stalls and nuisances:

- [A unit's conflict by way of the depot](real-programs.md#what-is-left) can go unlisted while the other side's author is off. That entry has the other leads from real programs.
- [The whole fleet](three-regions.md#the-answers), on overloaded machines: three rewraps took over ten minutes, 2,586 saves were never called deposited, and a hub reached its limit of open files.
- Overwriting, after a restart, a file that was last read before it gives a needless conflict copy.

## Sign-on and the directory

[The journal](names-and-people.md) has the fixes.

- By reading, one account that signs on under two names at two servers in the same instant also gets two circles.
- A directory that gives a newcomer a leaver's `externalId`, or reuses their record without one, reinstates the leaver. Someone renamed before the directory was connected is not suspended under the old name.
- Every comparison of registers sends all ids, and a directory that sends one change at a time adds a notice for each. The 120,000 deactivations and the rollout have not been run again.
- After all hubs are emptied, sign-on waits for each token with the role `admin`. Only its server refills for it, and `admin refill` in that home does not.
- Not tried: Okta or Entra, partitions between real processes, full disks and power cuts.

## Lost and restored disks

- An emptied device that refills from a stale member (known) also loses `evict`'s warning "some files may be on a alone".
- By reading: a clone or restored home waives the other copy's pending save as its own (`Holdings.unheld`).
- Seen only in the simulator (1100015219 at 75f5229b): a device that has lost its content, and the mark of a synced chmod, lists the file with its old mode until the bytes are back. `Unshown` leaves out touches.
- A lone device that has lost envelopes under a checkpoint forgets the loss once a second device joins: `verify` passes again. `status` never told of it.
- A device that filled from one in doubt stayed `catching-up` after the absent author was evicted, until a third member came on.
- `sync` waited about 60 s with every member online, after a flipped byte on a cache ([one such wait](bugs/cache-stops-dropping-for-a-minute.md) is fixed, but may not be that one). A synced rename was undone after two homes were restored from backups. Each was seen once, and 1,500 schedules of the scene `homes-restored` did not repeat the second.
- A plaintext marker was once found in two homes. Chance is [the likeliest cause](outside-check.md#a-marker-in-two-homes).
- Read only: a kill between `table.Discard` and the next save of the index may forget that packs were mixed. After an old store a rightful stand-in may be refused.
- Read only: `Skips` takes an own side of a conflict whose trail is broken, as after 64 saves, for a version between.
- Read only: since ca57c07d a version counts as regained while a successor that was read here is still waiting. Under 64 further saves it might stand in for that one.
- The upgrade from 0.1.0 skips no pack numbers. A second backup of 0.1.0 over it did no harm in one run.
- About 200 rounds of `put`, `mv` and `rm` under faults found no false receipt after a9a96d3a, but are not known to have met the overtaking news that it deals with.
- A checkpoint that lists a pending version whose envelope never came, which is [a fix's stated cost](bugs/lost-envelope-pending-at-checkpoint-denies-file.md), was not produced.
- Not tried: running clones under load, a start on a slow link after missed joins, slow clocks with git, `verify` on homes of 0.1.1, and an answer of over 8,192 tips.

## Joining again

- A `returned` attic and a second join, through a member that never had the file. My set-up did not reach that state.
- A draft of an evicted device takes its file's name after the return, against M8's "replace nothing".
- A passing read error of a part of a segment during `reseal`, which keeps only what it could read.
- Not tried: the keyring, open undos, pins, homes of 0.1.x, and held files across new keys.

## The mount and its programs

- A draft whose recovery is put off (full disk, catching up) while a program rolls the database back locally.
- If all of the mount's helpers are frozen with `SIGSTOP`, the device does not stop until they are continued or it is killed. Only the bell's is given up on.
- A renewal resets the times of directories that hold ignored files, on the other device too (one run). It did not repeat in two tries without a mount, with the times set and unset.
- By reading, one folder can still be shown inside another with `up --mount`, or while the other is stopped.
- `rsync` over a fresh file, while another device overwrites it unread, leaves the first version as a second conflict copy.
- `git rebase --abort` on one device's mount, after another's `put`, left a conflict copy of a file in the work tree. Seen in one run, and in one of a63074bc.
- A file of 40 MB that was edited on a cache kept it over its size while a reader had it open, on a63074bc too. It shrank within a second of the close.
- Not tried: `get` of a repository that is being written, reftable, real file managers and sftp.

## Ignore rules

- The search for a copy's source reads only 128 of a program's open files (`pathsOpenIn`).
- A source on another file system that is mounted inside the folder has its rules missed (seen once, on a63074bc too).
- `ignored.clearTarget` removes a shared directory with no `DoubtAt` when the source is an ignored one. With an old store an earlier check refused it. A state with doubt about one name only was not reached.
- Not tried: a kill while a source's rules are being read, a directory renamed while its files wait, a paused second Lockbox mount, and an overlay.

## Restore

- After two earlier restores, a conflict copy whose file had been moved away came back under the plain name, as in 0.2.0. No bytes are missing.
- Undone bytes come back as a spare copy if the undoer had moved the file away and back.
- Not tried: `put` of trees, and symbolic links.

## Hubs and admins

- With 120,000 enrolled, the first evictions after `admin serve` starts are [three to twelve times slower](admin-api.md#cost) than with 1,000. The server's first copy of the fleet's evictions is suspected.
- Read only: a device that SIGTERM ends in the moment of locking leaves the holder of its old memory for ten seconds, and that memory is not zeroed.
- `front/web` failed once, just after an offboarding. By its logs the test was `TestConsoleShowsRisksAndOffboards`. The cause is not traced.
- Under the hub policy, `init` by an offboarded user first says "connect to the network and try again".
- Read only: `keep` trusts a file's name, so `refill` does not mend a damaged entry of the ledger while the hubs still have the record.
- Read only: `refill` exited 0 if a hub took the ledger but listed its evictions too late. It [now exits 3](bugs/refill-hides-failed-copy.md), which was not tried with a slow hub.
- Not tried from outside: altered audits, staff lists, and the fix to [the first eviction](bugs/first-evict-skips-added-hubs.md).
