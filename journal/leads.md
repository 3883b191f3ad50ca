# Leads that nobody has followed

The first two sections have what format 4's changes, the depot and sites leave open. The rest is what the testers of January 2027 suspected or had no time for, by the part tested.
Those have no scripts, and were written before format 4. Leads about mechanisms that it deleted are gone.

## Left open by format 4

Losses:

- [Units](units-under-faults.md#what-is-left): a restored disk that changes a unit in three runs apart merges with the run that it has forgotten. A replay of stubs beside a parked fork may lack files.
- [The mount](every-write-is-drafted.md#what-is-left): `sync` and `syncfs` do not wait for mapped pages. [Hearing `syncfs`](hearing-syncfs.md#what-is-left) has been tried only on Linux 7.3, as root. A copy needs up to 64 MiB more room for its draft, and fails without it.

## Left open by the depot and sites

None has a script.

Stalls and nuisances:

- [The whole fleet](three-regions.md#the-answers), on overloaded machines: three rewraps took over ten minutes, 2,586 saves were never called deposited, and a hub reached its limit of open files.
- [Two keepers that restart together](depot-keepers.md#doing-without-a-keeper) while the third stays down serve no depot until it is started or removed. For the first 4.5 s of a cut, no listing says that it is short.
- Overwriting, after a restart, a file that was last read before it gives a needless conflict copy.
- One device stayed locked with two keepers in reach. The link between them was probably cut.

## The record of clients' requests

- An emptied device that refills from a stale member (known) also loses `evict`'s warning "some files may be on a alone", and says "Safe: the folder is empty".
- `sync` on a clone once exited 0 while saying "Catching up: this device does not have the whole folder yet" (A9).
- By reading: a clone or restored home waives the other copy's pending save as its own (`Holdings.unheld`).
- Seen only in the simulator (1100015219 at 75f5229b): a device that has lost its content, and the mark of a synced chmod, lists the file with its old mode until the bytes are back. `Unshown` leaves out touches.
- A lone device that has lost envelopes under a checkpoint forgets the loss once a second device joins: `verify` passes again. `status` never told of it.
- A device that filled from one in doubt stayed `catching-up` after the absent author was evicted, until a third member came on. Its `sync` said "Everything is synced" meanwhile.
- A plaintext marker was once found in two homes. Chance is [the likeliest cause](outside-check.md#a-marker-in-two-homes).
- Not tried in [the last record](outside-check.md#the-last-record): wrong clocks, running clones, the hub policy, circles mixed with 0.2.0.

## Clients and connectors

- A draft whose recovery is put off (full disk, catching up) while a program rolls the database back locally.
- Not tried: `get` of a repository that is being written.

## The operator's tools

- A renewal resets the times of directories that hold ignored files, on the other device too (one run). It did not repeat in two tries without a mount, with the times set and unset.

## The launcher and litter

- `front/web` failed once, just after an offboarding. By its logs the test was `TestConsoleShowsRisksAndOffboards`. The cause is not traced.
- By reading, one folder can still be shown inside another with `up --mount`, or while the other is stopped.
- `rsync` over a fresh file, while another device overwrites it unread, leaves the first version as a second conflict copy.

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

- Not tried: held files across new keys; real file managers and sftp; power cuts; mappings and `O_SYNC`; the stale-editor fixes.

## The fixes for git

- Not tried: reftable and newer gits, slow clocks.

## From the testers of the later fixes

None has a script.

- `sync` waited about 60 s with every member online, after a flipped byte on a cache ([one such wait](bugs/cache-stops-dropping-for-a-minute.md) is fixed, but may not be that one). A synced rename was undone after two homes were restored from backups. Each was seen once.

## From the testers of the last fixes

None has a script.

- Read only: a kill between `table.Discard` and the next save of the index may forget that packs were mixed. After an old store a rightful stand-in may be refused. `enrol` records an enrolment before it refuses a bad `--out`.
- Not tried: real power cuts, circles mixed with 0.2.0, and the fixes 316a72fb, 81fb46ea, 7bf229c3, 7be03ecc, 23dc21b3 and 8584d54a, which no tester had.

## From the last tester of the operator's tools

None has a script.

- With four hubs, all up and 300 ms away, an ordinary `evict --dry-run` once said "2 of 4" and exited 3.
- A home that joined again under this release, and took up the hub policy under 0.2.0, keeps `index-*/key` (its KEM seed under the local secret alone) while admins are told `sealed_by_eviction: yes`. `export` was refused. Nobody tried to open anything with that file.
- Under the hub policy, `init` by an offboarded user first says "connect to the network and try again".
- Not tried: a browser, the keyring, packages, staff lists, power cuts, wrong clocks, and the fixes to [`refill`](bugs/restored-admin-home-loses-evictions.md) and to [the first eviction](bugs/first-evict-skips-added-hubs.md).

## From the last tester of clients

None has a script.

- After two earlier restores, a conflict copy whose file had been moved away came back under the plain name, as in 0.2.0. No bytes are missing.
- Not tried: the API beyond plain `GET` and `PUT`, ignore rules, caches.

## From the tester of the fixes for old stores

None has a script.

- The upgrade from 0.1.0 skips no pack numbers. A second backup of 0.1.0 over it did no harm in one run.
- `ignored.clearTarget` removes a shared directory with no `DoubtAt` when the source is an ignored one. With an old store an earlier check refused it. A state with doubt about one name only was not reached.
- Read only: `Skips` takes an own side of a conflict whose trail is broken, as after 64 saves, for a version between.

## The fixes for copies and ignore rules

None has a script.

- `pathsOpenIn` reads 128 of a program's files. With 200 open, a writer was not followed by a fix that is now undone (seen once). The search for a copy's source has the same bound.
- `cp -rL` of 2,000 files in a linked directory with 300 rules took 6.6 s against 3.8 s (one run), with be39d65f, which is undone.
- Read only: an ignored file with several names that is moved over a held one makes all of them held, so one that no rule covers any more would be sent.

## From the tester of the fixes for restore

None has a script.

- After an undo, two sides came back swapped. It was seen twice, and neither history did it again.
- Not tried: `put` of trees.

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
- Not tried: a kill while a source's rules are being read.

## From the tester of the last fixes for SQLite

None has a script.

- A file of 40 MB that was edited on a cache kept it over its size while a reader had it open, on a63074bc too. It shrank within a second of the close.

## From the tester of the last fixes for stores and `put`

None has a script.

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

- Not tried: a directory renamed while its files wait, a paused second Lockbox mount, and an overlay.
