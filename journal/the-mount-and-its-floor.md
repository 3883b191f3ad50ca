# The mount and its floor

In 0.3.1, `cp -r` onto the mount took 1.4 to 1.8 times as long as onto gocryptfs, which syncs nothing. The goals were 0.8, and 0.6 for `rm -r` and 0.4 for a large write. **All three are still missed.** This page says by how much, and what stands in the way.

Times are from 8 cores of a quiet virtual machine, whose speed drifted by a third within minutes. So only ratios within a run mean much.

| Over gocryptfs's time, in turn | 0.3.1 | With all below but the larger writes | Goal |
|---|---|---|---|
| `cp -r`, 10,000 files | 1.71, 1.77, 1.38 | 1.31, 1.56, 1.50 | 0.8 |
| `rm -r` | 1.10, 1.22, 1.11 | 1.24, 1.17, 1.13 | 0.6 |
| Write and fsync 1 GiB | 0.49, 0.60, 0.57 | 0.61, 0.46, 0.56 | 0.4 |
| The worst read beside a listing of 100,000, in ms | 1641, 1440, 1307 | 15, 18, 10 | 20 |

## A listing

The folder was already read in steps, but under the mount's own lock. Now that is let go (13c62c41). The names of held files are noted first, because one can be saved and let go meanwhile, and would be in neither place.
Five of six quiet runs were under 20 ms. The sixth took 204 ms, while the host kept the machine waiting for 11 s of CPU. At a load of 90 it is 20 to 39 ms.
A listing still holds all its entries, about 130 MB for 100,000.

## A small file

| For each file, until it is on the disk | FUSE requests | Reads and writes of the device's files | Allocations | Holds of the replica's lock | Rows of the index |
|---|---|---|---|---|---|
| A new file on the mount | 5 | 9 | 288 | 17 | 20 |
| A rewrite | | 10 | 470 | 20 | 39 |
| A deletion | 1 | 5 | 300 | 8 | 32 |
| `PUT` | | 6 | 193 | 10 | 15 |
| One of an import of 100 | | 0.1 | 68 | 0.2 | 15 |

`TestWhatASaveCosts` bounds all but the first column. It takes the least of each count over 60 saves, since a busy machine can only add to one. Those came out the same to within 2%, or by one, at a load of 100.
An import's calls and holds did not, because it is committed while it goes on. It is held only to fewer of each than it has files, which is the fault that once halved its speed. The counts include two reads and a hold that the test makes itself.

In a run of `cp -r`, the thread that answers makes 19 system calls a file: 5 reads of requests, 5 answers, 4 for `/proc`, 4 writes (the draft, the pack, the segment and the record of readers), and emptying the draft. Its time went like this, as shares of about 550 µs:

| | Share | Could it go? |
|---|---|---|
| Waiting for `cp` to wake and ask | 29% | No |
| Answers, each of which wakes another core | 10% | No |
| Planning the version and entering it in the index | 13% | Partly, in groups |
| Signing and sealing it | 6% | In groups |
| The draft: writing and emptying it | 10% | The second half can wait |
| Sealing and storing the chunk | 5% | In groups |
| `/proc`, to learn whose copy it is | 5% | No: it keeps ignored files from being sent |
| Lookups, records of readers, and the rest | 22% | Nothing in it is over 3% |

So the floor is about 210 µs, and the goal about 320. The mount's own work would have to fall from 340 µs to 110. The profile is flat: a name is looked up several times, but each costs 1 or 2%.

| Tried, in seconds | Run 1 | Run 2 | Run 3 | |
|---|---|---|---|---|
| gocryptfs | 4.60 | 4.31 | 3.55 | |
| As it was | 6.85 | 6.68 | 5.50 | |
| Answer `close` before the draft is emptied | 6.60 | 6.08 | 4.74 | Kept (fd06aa83) |
| That, and no `/proc` | 6.18 | 4.78 | 4.47 | A bound |
| That, and no drafts | 5.75 | 4.41 | 4.51 | A bound |

The early answer comes once the version is in its segment, so it costs no promise. As first written it let go of the mount's lock before it emptied the draft. A rename and then a kill could have brought that back as an unfinished file. So the lock stays held, and it is done only for a new file in a run.

**Saving closed files in groups was not built.** An earlier prototype gained 17%, which would leave 1.1 to 1.3. It answers `close` with only a draft written, so a full disk would leave a closed file with no version, and a kill would leave it to recovery. Room for the version would have to be set aside at each `close`.

`rm -r` is one request, which is already answered early. So the thread that answers is the limit, at about 300 µs: the index takes 14% of it, signing 11%, six lookups of the name 17%, and the records of readers 8%.
With no peer it took 2.2 to 3.0 s where it had taken 2.7 to 3.7, since sending shares the lock. The goal is 180 µs. One signature for many deletions would give at most the 11%, and a kill would undo the last of them. Nothing was changed.

**Ignore rules add about 30% to the mount's work for a new file.** Its side is chosen three times: at the create, the first write and the save. Each looks up the rules of every directory above it. That is the next thing to try.

## A large file

Each write is sealed into a draft before it is answered, and again into a pack. **The disk gets it once:** for a copy of 1,074 MB the device wrote 2,171 MB, and the kernel cancelled 1,074, since a draft is dropped every 64 MiB.

| Writing and syncing 1 GiB, in seconds | Run 1 | Run 2 | Run 3 | |
|---|---|---|---|---|
| gocryptfs | 4.39 | 3.75 | 2.90 | |
| As it was | 2.24 | 2.36 | 1.61 | |
| A write's draft sealed in eight pieces at once | 2.63 | 2.51 | 1.57 | acd1e491, removed by 77804f4a |
| That, and smaller batches at the end of each fold | 2.45 | 2.50 | 1.77 | Not kept |
| That, and no drafts | 1.52 | 1.50 | 1.23 | A bound: 0.35 to 0.42 |

Sealing is a third of the wait for a draft, so the guess was that sealing in parallel would hide it. It gained nothing, and cost up to a quarter more CPU. The writer waited for the other cores instead.

The goal is thus about what no draft at all would give. To write no draft and keep the promise, each write would have to be cut, sealed and stored before its answer. That is more work on the writer's path than the draft is, and the uncut end of each write would still need one.

`cp` was slower than `dd`, because it took the new file's block size of 4 KiB as leave to write 128 KiB at a time. A copier is now advised 1 MiB (9264055f). That is 1,024 requests for 8,192. The copy went from 2.7 to 2.9 s to 2.2, in separate sittings, and 3.2 on a machine that had just started.
Other programs are not, since Python and the like take the figure for the size of their buffers.

## Sending as it is written

A new file that grows already leaves in parts, from its second or third second on. A rewrite had no version until it was closed, so an export over an older file sent nothing until then.
Now its leaves go ahead (d84309fd). A copy of 1 GiB over a file is synced 0.17 s after `cp` ends, where it took 1.1 to 1.7 s.

| Choice | Why |
|---|---|
| Only the leaves of whole batches go ahead | The editor folds every 4 MiB, and replaces its last leaves and its lists each time. Sending those would add about 3%, by estimate, which on a slow link is more than a head start gains. |
| At the save the content is listed, less what has left | If the peer had to ask for the rest, that would take a round trip for each level of lists. |
| It stops once the writer goes back | A file that is overwritten for ever would be uploaded for ever. |
| It goes on only while the replaced version is current and not withheld | That is checked under the lock, for each batch. |
| **A new file does not go ahead** | Whether it is withheld is known only at its save: setting its time, as `cp -p` does last, makes it part of a copy. Its chunks could not be opened, but they would have left. So its first two seconds wait. |
