# Leads that nobody has followed

What the testers of January 2027 suspected or had no time for, by the part tested. None has a script. Some were written before later fixes.

## The record of clients' requests

- An emptied device that refills from a stale member (known) also loses `evict`'s warning "some files may be on a alone", and says "Safe: the folder is empty".
- `sync` on a clone once exited 0 while saying "Catching up: this device does not have the whole folder yet" (A9).
- By reading: a clone or restored home waives the other copy's pending save as its own (`losses.unheld`); a backup from a circle of one marks its new saves firm with one copy (`noteCopies`).
- Seen only in the simulator (1100015219 at 75f5229b): a device that has lost its content, and the mark of a synced chmod, lists the file with its old mode until the bytes are back. `Unshown` leaves out touches.
- A lone device that has lost envelopes under a checkpoint forgets the loss once a second device joins: `verify` passes again. `status` never told of it.
- A new device's doubt is only in its index. With that lost, it serves the version before the waiting one. That save was unsynced in the one run, so the answer was not wrong.
- A device that filled from one in doubt stayed `catching-up` after the absent author was evicted, until a third member came on. Its `sync` said "Everything is synced" meanwhile.
- A plaintext marker was once found in two homes. Chance is [the likeliest cause](outside-check.md#a-marker-in-two-homes).
- Not tried in [the last record](outside-check.md#the-last-record): wrong clocks, running clones, the hub policy, circles mixed with 0.2.0.

## Clients and connectors

- Stashes made apart: the copy of `refs/stash` and that of its reflog get different tags, so the loser's older stashes are in no list (seen once).
- A draft whose recovery is put off (full disk, catching up) while a program rolls the database back locally.
- SQLite takes `EAGAIN` on a journal's name for "no journal", on a device that is catching up. `get` of a repository or database that is being written.

## The operator's tools

- A renewal resets the times of directories that hold ignored files, on the other device too (one run). It did not repeat in two tries without a mount, with the times set and unset.

## The fixes to joining again

- A `returned` attic and a second join, through a member that never had the file. My set-up did not reach that state.
- A draft of an evicted device takes its file's name after the return, against M8's "replace nothing".
- A passing read error of a part of a segment during `reseal`, which keeps only what it could read.
- Not tried: power cuts, the keyring, open undos, pins across a join, homes of 0.1.x.

## The fixes to copies and catching up

- Not tried: a start on a slow link after missed joins (no flow while logs cross); wrong clocks.

## The fixes to hubs

- Not tried: the console in a browser, full hubs, damaged logs, phrase approval, altered audits, and load.

## The fixes to the mount

- Writer on 0.2.0, reader on main, rollback journals: `db-journal (conflict ...)` copies, and "disk I/O error" for the reader (one run).
- A stray `db-shm` stayed after a WAL writer and a remote reader had both closed.
- Not tried: held files across new keys; real file managers and sftp; power cuts; mappings and `O_SYNC`; the stale-editor fixes.

## The fixes for git

- dulwich, from memory, deletes a ref's file under its lock before it rewrites `packed-refs`, which `isPackedBranch` would ignore.
- Not tried: reftable and newer gits, slow clocks, circles mixed with 0.2.0. The fixes for restored devices and moved repositories were only read.

## From the testers of the later fixes

None has a script.

- `sync` waited about 60 s with every member online, after a flipped byte on a cache ([one such wait](bugs/cache-stops-dropping-for-a-minute.md) is fixed, but may not be that one). A synced rename was undone after two homes were restored from backups. Each was seen once.
- git, used by turns, leaves conflict copies of `COMMIT_EDITMSG` and its reflogs.
- `HEAD.lock` still reaches other devices.

## From the testers of the last fixes

None has a script.

- SQLite by turns, with kills, leaves a conflict copy of the log about once in 100 uses, with no row missing.
- After a join, a database that the circle has deleted comes back twice. `wal_checkpoint(TRUNCATE)` and a kill leave a needless `unfinished` pair.
- Read only: a kill between `table.Discard` and the next save of the index may forget that packs were mixed. After an old store a rightful stand-in may be refused. `enrol` records an enrolment before it refuses a bad `--out`.
- Not tried: real power cuts, circles mixed with 0.2.0, and the fixes 316a72fb, 81fb46ea, 7bf229c3, 7be03ecc, 23dc21b3 and 8584d54a, which no tester had.

## From the last tester of the operator's tools

None has a script.

- With four hubs, all up and 300 ms away, an ordinary `evict --dry-run` once said "2 of 4" and exited 3.
- A home that joined again under this release, and took up the hub policy under 0.2.0, keeps `index-*/key` (its KEM seed under the local secret alone) while admins are told `sealed_by_eviction: yes`. `export` was refused. Nobody tried to open anything with that file.
- The files of a `cp -r` that was cut short are ignored files once the device is taken back to 0.2.0. `status` says so, and they are sent when it is upgraded again.
- In mixed circles a mount can show an old mode while the API agrees everywhere. As far as it was traced, it was always the device of 0.2.0.
- Under the hub policy, `init` by an offboarded user first says "connect to the network and try again".
- Not tried: a browser, the keyring, packages, staff lists, power cuts, wrong clocks, and the fixes to [`refill`](bugs/restored-admin-home-loses-evictions.md) and to [the first eviction](bugs/first-evict-skips-added-hubs.md).

## From the last tester of clients

None has a script.

- After two earlier restores, a conflict copy whose file had been moved away came back under the plain name, as in 0.2.0. No bytes are missing.
- Three random histories with hard links, conflicts or an undo gave wrong or missing names after a restore. They look like [a bug that is fixed](bugs/restore-puts-older-file-at-linked-name.md), but were neither reduced nor played again.
- Used by turns from long-lived shells, `git reset --hard`, `git restore f`, `git checkout REV -- f` and `git commit` (`COMMIT_EDITMSG`) leave needless conflict copies, as in 0.2.0. One `sort -o f f` did.
- A restored repository also gets back deleted branches, a popped `refs/stash` and `gc.pid`.
- Not tried: the API beyond plain `GET` and `PUT`, ignore rules, caches, circles mixed with 0.2.0.
- Read only: `isAstray` compares a log's time with its database's, and a chmod moves either. So a chmod of a database whose log was restored alone may hide that they are parted.

## From the tester of the fixes for SQLite

None has a script.

- With history off, plain offline use left a log giving `EAGAIN` in 3 of 40 sequences, with no restored home. It is of the kind of [the forgotten database](bugs/forgotten-database-stops-opening.md), and a63074bc has it too.
- If one device runs 0.2.0, logs that are written or copied apart are lost or paired wrongly. The manual says that the writer needs 0.2.1.
- Two of 240 random sequences left a corrupt rescued copy, on a63074bc too. One was two copies and a `chmod`, and then a checkpoint with `synchronous=OFF` against a commit. They were not reduced, nor run again after [the fix for rival logs](bugs/rescue-of-one-log-unties-the-other.md).
- Not tried: a log at a join (`rescueReturned`), restored homes, and a cache (`fetchForLog`).

## From the tester of the fixes for old stores

None has a script.

- The upgrade from 0.1.0 skips no pack numbers. A second backup of 0.1.0 over it did no harm in one run.
- `ignored.clearTarget` removes a shared directory with no `DoubtAt` when the source is an ignored one. With an old store an earlier check refused it. A state with doubt about one name only was not reached.
- Read only: `Skips` takes an own side of a conflict whose trail is broken, as after 64 saves, for a version between.

## The fixes for copies and ignore rules

None has a script.

- `pathsOpenIn` reads 128 of a program's files. With 200 open, a writer was not followed by a fix that is now undone (seen once). The search for a copy's source has the same bound.
- `cp -rL` of 2,000 files in a linked directory with 300 rules took 6.6 s against 3.8 s (one run), with be39d65f, which is undone.
- `cp -al` of a project fails with `EXDEV` for an ignored file that it meets before the rules.
- Read only: an ignored file with several names that is moved over a held one makes all of them held, so one that no rule covers any more would be sent.

## From the tester of the fixes for restore

None has a script.

- git beside another busy writer, and then `rm -r` and `restore`, gives back 8 to 17 temporary files that git counts as garbage. That is the price of [restoring a freshly linked name](bugs/restore-leaves-out-freshly-linked-name.md).
- A restore of linked files can add a spare conflict copy: of undone bytes, or beside a name that had none. Each showed in 1 of 200 random directories, repeats, and is new since a63074bc.
- After an undo, two sides came back swapped. It was seen twice, and neither history did it again.
- Random histories with links and conflicts, deleted name by name, still restore with wrong or missing names, though fewer than on a63074bc. Only [one](bugs/restore-confuses-linked-file-with-rival.md) was reduced.
- Commits to a SQLite log that are made apart can leave a conflict copy with "no such table", and a restore adds one more copy. a63074bc has it too.
- An undo removes the device's new file although another has since run `chmod` or `touch` on it.
- Not tried: `put` of trees, and a link that is half sent.

## From the tester of the fixes for admins

None has a script.

- Read only: `keep` trusts a file's name, so `refill` does not mend a damaged entry of the ledger while the hubs still have the record.
- Read only: `refill` exited 0 if a hub took the ledger but listed its evictions too late. It [now exits 3](bugs/refill-hides-failed-copy.md), which was not tried with a slow hub.
- `refill` exits 1 if the admin's disk is full. That is meant, and the hubs are still stocked.
- About 200 rounds of `put`, `mv` and `rm` under faults found no false receipt after a9a96d3a, but are not known to have met the overtaking news that it deals with.
- Not tried: mounts, power cuts, the console, and an answer of over 8,192 tips.

## From the tester of the undone fixes for copies

None has a script.

- A source on another file system that is mounted inside the folder has its rules missed (seen once, on a63074bc too).
- Once no rule covers an ignored linked name, a second `cp -a` fails and leaves its old bytes. That is the documented `EXDEV`, but `cp` does not fall back to copying.
- Not tried: a kill while a source's rules are being read.

## From the tester of the last fixes for SQLite

None has a script.

- Listing on a cache does not rescue a log's conflict copy. In 2 of 60 histories one stayed, with commits in no database. No full device listed those. The same two failed on a63074bc.
- The wait that 1c784859 added (`KeepAsLocal`, up to 10 s a file) seemed needless beside 4099e574, and was never hit in 16 opens. e273fd1b has since removed it.
- vim in compatible mode, run as a hook after another device's message has come, often warns "changed since reading it", on a63074bc too.
- With `synchronous=OFF`, a connection with a checkpoint in the middle now leaves two versions, as `FULL` does. So a plain `restore` goes back less far than on a63074bc.
- A file of 40 MB that was edited on a cache kept it over its size while a reader had it open, on a63074bc too. It shrank within a second of the close.

## From the tester of the last fixes for stores and `put`

None has a script.

- With c082a784, which is [undone](bugs/put-keeps-finished-merge.md), a copy that aborted also ended a merge or an `edit` stop on which the folder had worked, since only the state files were compared. That work stayed as conflict copies of the files, `HEAD` and `index`.
- `git rebase --abort` on one device's mount, after another's `put`, left a conflict copy of a file in the work tree. Seen in one run, and in one of a63074bc.
- Read only: since ca57c07d a version counts as regained while a successor that was read here is still waiting. Under 64 further saves it might stand in for that one.
- Not tried: offline reads beyond the earlier scripts, upgrades from 0.1.x, and the checkers under load.

## From the tester of the last fixes for admins and `restore`

None has a script.

- With one hub of three 1.2 s or 2 s away each way, `refill` exits 3, where a63074bc and 0.2.0 exit 0. That is as documented. At 0.8 s it exits 0.
- Undone bytes come back as a spare copy if the undoer had moved the file away and back. After an undone `rm f; echo > n; ln n f`, a restore gives the undone bytes at `f`. a63074bc has both.
- Not tried: the console, large fleets, symbolic links, and conflicts from partitions.

## From the tester of the fixes to `verify`

None has a script.

- A checkpoint that lists a pending version whose envelope never came, which is [a fix's stated cost](bugs/lost-envelope-pending-at-checkpoint-denies-file.md), was not produced.
- Not tried: power cuts, hubs, homes of 0.1.1, and full disks in a circle.

## From the tester of the last fix for a copy's rules

None has a script.

- If a second `cp -a` first meets a synced name whose file has no other synced name, it writes in place, deletes the ignored names and gets `EXDEV`. All but one of them stay deleted. a63074bc has it too, and it is akin to [the bug with `tar`](bugs/second-unpack-deletes-linked-synced-name.md).
- Not tried: a held mark that reaches 4 KiB, a directory renamed during the hold, a paused second Lockbox mount, and an overlay.
