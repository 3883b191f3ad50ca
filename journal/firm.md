# Only a synced save retires another

## The problem

A header is small and travels at once. Its content may come later, or never. The first model let a header retire what it replaces, and then
had to take that back whenever the content did not come: [giving up a save](giving-up.md), versions that wait only so long, copies that stand in,
checkpoints that are overdue, patches on files that are not here. Each was a guess by one device about what the others had, and they met in pairs.
Outside readers kept finding a new pair that lost a saved file.

## Options

| | Why not |
|---|---|
| Fix each pair | That had been done three times. Each fix was right for its seed. |
| Admit a header only with its content | One large file stops its author's chain, and a small disk can admit nothing. |
| Let the members agree on what is lost | It needs all of them, and a laptop in a drawer blocks it. |
| **A version retires another only once it has been on two members** | Chosen. "Has been" only grows, so devices merge it by union, in any order, and nobody guesses. |

The rules are in [the architecture](../docs/architecture.md#when-a-version-takes-effect), and in `rules/firm`, which has no clock, disk or peer.
The price: an edit of an absent file fetches it first, and a save whose author never returns stays pending.

## Where the proposal was wrong

Most of these were found twice, by the simulator and by [the model](model.md).

| Counter-example | Now |
|---|---|
| SQLite, offline: `db` 1, a log that follows it, `db` 2 that follows the log and replaces `db` 1, which is let go unsent. The log waits for `db` 1 to die, that waits for `db` 2, and that for the log. | What passes is the *largest* set in which each needs only what the set has or replaces. The log and `db` 2 pass together. |
| The log's content arrives before the database's, and "here is enough" shows it. | Taking effect is the same fixed point as being firm, with "here" in place of "synced". |
| A crash tears one save, and every later change in that repository follows it for good. | Its author writes a waiver, which frees the followers and retires nothing. |
| Any member may waive: a laptop is evicted in the middle of a commit, and the ref shows without its objects. | Only the author may. |
| The rename of a new file outlives its lost content, and lists a file that nobody can read. | It [needs that content](#a-rename-could-outlive-a-file-that-was-never-synced) too. |
| A deletion or a move has no content, and so would never be marked. | It settles with what it follows. |
| A new file of a repository is listed before its content, and git reads it. | Only first versions outside repositories and databases are placeholders. |
| A version is let go on one device while another marks it. | A mark counts only once the envelope is here. |

## Smaller decisions

- **"Follows" is the header's list of needs.** It is signed, admission already waits for it, and so it holds in any order of arrival. The scheduler knows nothing of it.
  It costs about 14 bytes a save. Over 1,024 needs are joined by headers that have nothing else.
- **A lone device marks its own saves**, or it could never free one. A device that joins later hears those marks, and is safe because it keeps its last whole version.
- **The last whole version is served at lookup**, and is not in the tree. The tree stays a function of what all devices come to know. A database and its log get no such fallback, since they might not match.
- **A checkpoint is staged in the log.** A separate staging area would be a second store with its own recovery. What the checkpoint brings waits for one more pending version, a gate that is on no chain.
  The cost is that `doomed` and `partial` remain, for a listed version that nobody has.
- **The index is converted in place.** A rebuild reads every segment, and needs room for two indexes.
- **The hello keeps its version**, and names the new rule as a feature. Otherwise an old device could not hear that it has been evicted.
- **Undoing many changes does not fetch first.** That could be a whole disk. Those versions wait until two members hold them.

## Wrong guesses

- Whether a version is a file's first was kept as a set, which depended on the order of arrival. It is now read from the header.
- Content that vanished between a fetch and its commit looked like a fault of the rule. Collection had not been told that the chunk lists were in use.
- A directory's time seemed independent of its entries. `rsync` sets it last, so it must follow them.
- The last whole version was served only if a holder of its successor was known. A kill forgets who holds what, and the test had only stopped cleanly.
- A waiver seemed to prove that a version was never synced. An author that is restored from an old disk waives what others hold.

## A reading by someone who had not written it

One reader took the rules, and how the replica applies them, and found nothing. Another took the rest: writing, receiving, sending, commits, checkpoints, history, collection,
the cache, the conversion and the commands that run in steps. They looked only for lost files, leaks and wrong answers, in about a quarter of an hour. Each of these failed a test before its fix:

| Fault | Cause |
|---|---|
| A large save could be reported as lost. | A check of content stops after 2,048 chunks and goes on later. The header could be durable first. |
| A large file that was only partly here could be renamed over a whole one without a fetch, and hid it. An undo took it for being in reach, and a move of it was never called saved. | "All that was looked at is here" was taken for "whole". |
| After a power cut a file was missing until a peer came. | The file of checkpoints became durable before the headers that it covers. |
| A rebuilt index forgot a file's last whole version. | The replay retired it on a checkpoint's word, before it met the successor. |
| An undo ended by itself with a thief's version in place. | A later run found the content only on a member that was covered, and by then away. |
| A purge counted versions that it had to keep. | It reported what it was asked. |

The first two are one kind, and no test had a file long enough. A sparse file has 6,000 chunks for almost nothing. No way round either gate was found.

The reader also suspected that a rebuild forgets a large last whole version, and that a checkpoint can come during another's install. [Both were true](keeping.md), and are fixed.

More wrong guesses:

- A dead version seemed to need no staging, since it shows nothing. But arriving as history, it retired the shown version while the live one still waited for the gate,
  and the file was missing in 7 of about 65 runs of the outside check. Saves by rename and several authors were suspected, and had no part in it. The shown version now stays until the gate opens.
- Only a checkpoint that removes a *shown* version seemed to need the gate. One that replaces a waiting version frees what follows that, ahead of its successor.
- After an erasure, two things escaped the doubt: the base of a save that had shown and then receded, and a new file once it was listed as a placeholder.
- A refill seemed to be over once all that a checkpoint lists had come. It is over when that has also taken effect.

### A later reading

Another reader took all that changed in `internal/` from 77ec512 to d3c3240, about 2,700 new lines, once, and looked most at where changes meet. One fault failed a test.

**A second device could neither list the folder nor take a new file during its first sync.** All that a founder saves alone is pending, so the files of one `cp -r` wait for each other.
A join looked like an erasure, and so the doubt after a refill held while a small file waited for a large one. Readers had just been made to wait for that doubt, so a listing waited for the download.

| Option | Why not |
|---|---|
| Doubt only while small files are coming. | An emptied device would again deny a synced file. |
| Doubt only the names that wait. | It is the better rule, but every caller of `Doubt` would have to name its path. |
| No new device doubts. | Two other members may have synced the save, and lost its mark. |
| **`join` marks the store, and a circle's second device does not doubt.** | Chosen at first, since nothing can have been synced without it. Other devices now [doubt only the names](#doubting-only-the-names-that-wait). |

The reader's first guess was that listings waited for nothing, and could just go ahead. They would have been refused.

These were suspected, and read as sound without a new test: envelopes opened ahead of their turn (they are opened again unless the very same table is in force), a burst's held deletions,
a blocked copy that nothing clears, the recursion in `Plan.follow`, the new rows in an index of format 2, and the key of the pins. No lost file, data race or way round a gate was found. The changes to congestion control and the mount's courier were only skimmed.

### Doubting only the names that wait

A doubt of the whole folder stops all work, so it had been kept as short as possible, and each way of shortening it could deny a synced save. It began only once the waiting version was whole.
It ended with a broken link, or a restart. A second device had none, by a mark that a backup could keep. And a third device still waited for the whole download.

| Option | Why not |
|---|---|
| Give effect to what the witness shows, and fetch it on demand. | It needs no doubt at all. But an unsynced edit would hide a readable version, and go back when its holder left. That is the rule which this page replaced. |
| List the waiting names, and make only their lookups wait. | A waiting rename would list both names, and `ls -l` would wait anyway. |
| Doubt at every start, which would cover a backup that is not found to be old. | A laptop that starts during its desktop's upload could not list that directory. That is common, and the fault needs a restore and a lost mark together. |
| The author says which saves it cannot have called synced. | Only it knows, and it needs a new field on the wire. |
| **Doubt the names that the waiting versions would change, for as long as a member has content that may let them show.** | Chosen. |

`folder.Unshown` maps the waiting versions to names and directories, a step at a time, and an answer says whether it rests on one name, a listing or a subtree. Ignore rules are in doubt only if a rules file on the path waits.
The set is in the index, which is saved before the store is called filled. The rule about whole versions is gone.

The mark of a join went too, and had to come back. A founder copied 94 files onto its mount, three of them of 10 MB, and a device joined at 1 MB/s. These are single runs of real processes, in seconds:

| The new device, and the copy | Build | `ls` | `ls` of the large files' directory | `ls -R`, `conflicts` |
|---|---|---|---|---|
| Second, copied before `join` | Either | under 2 | under 2 | under 2 |
| Second, copied between `join` and `up` | 99c8369 | 1.6 | 1.6 | 1.6 |
| | Without the mark | 0.9 | 21.6 | 32.3 |
| | With it again | 1.6 | 1.6 | 1.6 |
| Third, and the second has the files | Either | 0.1 | 0.1 | 0.1 |
| Third, and only the founder has them | 99c8369 | 21.6 | 21.6 | 21.6 |
| | Names in doubt | 0.1 | 21.7 | 32.4 |

It does not follow from the log, which is the same on a second device whose store has been erased. A backup made before the first sync keeps the mark, and is then one more backup that is not found to be old. The simulator's new devices now have it.

A third device keeps the doubt: the other two may have synced the save, and the one in reach may have lost the mark. If the author goes away meanwhile, those names are refused until it returns or is evicted.
`conflicts`, an undo and a list of deletions wait for all there, since any waiting version could change their answer.

A second reading found two ways to serve a replaced version, and one gap in the check:

| Fault | Now |
|---|---|
| The waiting save replaced the shown one only by way of a bare header, which names no file. | The search goes on through such headers. |
| A save that did not fit was no longer wanted, which ended the doubt. | It stays in doubt. A new device is exempt during its first run, since it never held the save and may never have room. |
| The simulator excused a missing save by a doubt of the whole folder, if it was a bare header or its directory had yet to show. That doubt now holds whenever any name is in doubt. | It takes a doubt of that directory's name, or of every name. A doctored device is refused for each answer that it gives. |

A device that joins again under a new key did not know its earlier saves for its own. It now doubts those that its old index has without content or mark, as an emptied author does.

Seed 400065803 (on bccec01) served the version before a synced save, whose successor had been erased. A replaced version is fetched only as history, so it seemed to wait for nothing, and left the doubt.
It now counts, and is fetched as soon as no successor is coming. The first test passed without the fix: history had begun to come at once. It takes a disk with no room for history, and a broken link.

**The answer to a pull did rank below the backlog.** With 40 files of 1 MiB that had one copy, a new device listed after 42.8 MB. While a peer does not call itself whole, its pull now shares the uplink with the backlog, and the test allows a tenth of that.
Other pulls keep their rank, or a third member would take half the uplink from an import's first copies.

## Changes that follow a lost save

Four causes are fixed, each with a test in `replica/waiver_test.go`. Each left folders different for good.

| Cause | Now |
|---|---|
| A device shows its own change at once. The save that it follows is then lost, and its author has been removed, so nobody waives it. | A device waives a former member's save that nobody holds, if a change in effect there follows it. A ref that is merely waiting for its objects frees nothing. Taking the change back instead would hide a user's own save. |
| A rename went back to waiting with its lost file, and what it had replaced stayed hidden. | That shows again. |
| A power cut took a save's header and left its waiver, which then named nothing. | The waiver is applied when the save comes. The index remembers it meanwhile. |
| The author looked for lost saves while one was being fetched, and never again. | A fetch that is given up has it look again. |

Two more causes needed a change of format.

### A synced save could wait for good

B follows A. The author sees A settle, since a third member holds it or since the author has deleted it. It called B synced as soon as a
second member held B's content. If the author was lost before that member had stored A's mark, or the deletion, B waited there for A. Its content was intact, and it did not show.

| Option | Why not |
|---|---|
| A mark settles a version whatever it needs. | The mark says that A was firm, *dead or waived*. If A's successor has yet to arrive, a log shows without its database. And it would not have helped in the schedule that was found: a power cut took the mark along with the deletion. |
| The holder waives A once its author is removed. | It cannot tell this case from a commit that was cut off midway. |
| B is called synced only when its second holder has durably marked it firm. | It adds a commit to every save. A deletion has no mark. |
| The author works out from the reports what the holder can show. | It would walk back through a program's changes, and cannot tell which marks are durable there. |
| A holder reports no copy until it can show it. | Two holders that each wait for the other's content would offer none. |
| **A holder reports which of its copies are blocked, and receipts leave those out.** | Chosen. |

As a commit begins, `firm.Unsteady` says what would be waiting after a power cut at its end. A save that comes after what it follows is clear in the commit that stores it, so it gains no fsync and no
round trip. One that overtakes what it follows waits for that, or for its mark, and then for one commit. Blocked copies still count towards firm marks, so no group can wait on itself.

The cost was measured in simulated time, over seeds 7000 to 7399 with their faults. It is within the difference that moved schedules make, and has not been measured on real disks.

| | Saves synced | 10% | 25% | Median | 75% | Fsyncs |
|---|---|---|---|---|---|---|
| Before | 4,414 | 2.1 ms | 11.2 ms | 54.4 ms | 312 ms | 63,453 |
| After | 4,522 | 2.2 ms | 10.8 ms | 55.8 ms | 323 ms | 63,367 |

The simulator had an excuse for such copies, used 11 times in 2,000 schedules. Without it, the first 5,000 failed six times, for three reasons:

| Cause | Now |
|---|---|
| A start looked for the content of waiting versions, but left placeholders for later. What followed one waited meanwhile. | It looks at the placeholders that something follows. |
| A replay staged a save that had shown before the checkpoint came, since it followed a dead version. | The checkpoints' file lists what had taken effect. A save that arrives during the write of that file is no copy until a second write lists it. |
| A full disk refused the marks, and nothing cleared the copy once it had room. | Finding room does. |

Later sweeps found two more, both where a header counts as a copy. The move of a file whose bytes nobody has was in no report's content, and so could not be blocked. And a digest could prove a peer's
headers a round trip before it said which were blocked.

### A rename could outlive a file that was never synced

A move waited while its file's first version was pending. If that version died unsynced, as when someone deleted its placeholder,
the move was free. A rename survives a deletion made apart, so the file was listed with bytes that nobody had. Each device also looked for that first version for itself, as the move arrived.
The search stopped at an edit that replaced two versions, and at a header that had yet to come, so folders could differ for good.

| Option | Why not |
|---|---|
| The deletion also strikes the waiting moves. | Someone who tidies away an unreadable temporary file would delete a document that is still on its way. |
| A repair strikes such a move once nobody has its content. | Checkpoints forget the marks of dead versions, so it would also remove, in silence, a synced file that has lost every copy. |
| **A move of bytes that are not firm says so in its header, and needs them as an edit does.** | Chosen. It removes the search, and devices agree by the marks. |

The price is that such a move can be lost, though its file lives on in an edit that was made apart. Its author then writes it again without the flag, once no member has the bytes. If that author is gone too, the rename stays pending.
At first the author only marked it firm. It was then called synced before any other member had stored the mark.

The 30 changes that showed "ahead of a change which the same program made first" looked like a fault of order. In the three that were traced, the earlier change was the rename of a lost file, which shared
that file's waiver without being named in it. Its author now waives it by name. One more cause of different folders was a move that its author had let go as history and then needed again: it still counted as having
no content, so nobody waived it.

Two more causes of different folders looked like faults of the new flag, and had no part in it:

- A power cut took a header from under its successor. When it came again it was none of that successor's victims, and so stayed pending for good, with all that followed it.
  Counting it was not enough: if it came as a stub, nothing searched for the group that it completed.
- A device gave up a chain and withdrew a waiting save on it. A peer then brought the chain back, and the save stayed history. So it did if [a checkpoint or a replay](last-seeds.md) brought it back.

## Acknowledgements, and answers after a loss

Twenty-one failures of [the sweep](#the-sweeps) were traced, three for each of seven messages. Eleven were faults of the product that are fixed below, four were the synced save that waits on its holder, and six were faults of a check.
Each fix has a test that fails without it.

| Message | Cause | Now |
|---|---|---|
| Would not survive a power cut (102023687, 102029509) | The save was on the disk. `Open` searched for groups once, and then found late content or opened a checkpoint's gate. So a save that had replaced an unsent one waited until the clock next ran. | It searches last. |
| Serves a replaced version (102126668) | A deletion waited for an erased placeholder. The deletion needs no content and the placeholder is listed, so neither counted as hidden. | What is here, and waits, stays in doubt. |
| Serves a replaced version (102221438, 102244984) | An erased device called itself whole as soon as its own folder was right. An emptied one believed it, before the report had the content or the headers that had put it right. | It waits for its report. |
| Denies a save (102023141, 102249904) | Every member lacked an erased version, and that ended the doubt. They lacked it because it had been replaced. | The doubt lasts while a successor may be coming. |
| Denies a save (101864695) | A waiver in the replay took a placeholder out of the doubt. And an emptied author waived a save that an absent member held. | Such an author waits for every member, as an erased one does. |
| Changes with one copy (102305701, 102507512, 102522004) | The cut that was written with a lost edit stays pending, and shown on its author. `sync` never returned. | It has nothing to sync. Taking it back would lose the mark that it overwrote. |

Seed 10025918, where a refilled device denied a file that was whole on it, had been left because a cache may never fetch what the file follows. The doubt now lasts only while that content is wanted, and [is for single names](#doubting-only-the-names-that-wait).

| Check | What was wrong with it | What it takes now |
|---|---|---|
| On no member, after just N faults | A file was deleted on one device and renamed on another, and its holders let it go as history. That has an excuse, but any later kill of a holder was taken for the loss of its copy. | A kill explains nothing once a drop has found that copy durable. Without a deletion, that case now fails. |
| Sync called a change lost, on a sound disk | The disk had been erased. It held another device's save, and had the last copy. | A waived save that this device held and lost, and that no member in reach has. |

Three suspicions of the reading were tested:

- **`secureMarks`** did succeed on a full disk, and during another's commit. Only failing would leave a full disk unable to free anything, so the marks may use the reserve.
- **A removal in a bulk change** followed none of 128 files before it. It now follows all, by way of one more header for each 128, and only in a change that has such a removal.
- **A conversion that is done twice** gave the same folder and history on six homes of format 2, with saves in between. The comment was wrong.

The outside check found one more. A device that is far behind serves unasked what it has written in this run, and an upgrade writes every file. Only bytes that a user has saved count now.

It also saw `sync` succeed, with seven files on no member, in the 2 ms in which a connection moved from TCP to QUIC. A member with no session counted as away.
A sync, or a wait for all, now gives a member that it has met 2 s to return, and remembers what every member has said it lacks.

**A queued version was not looked at again unless a peer offered it**, though its bytes can come with another. In seed 202300209, on d3c3240, both holders of a restore were lost,
and its bytes came to two new devices a millisecond later as the history that it had restored. In 203001670, on 7eda718, they came with the version that a conflict copy repeats.
Nobody reported them, so nobody fetched them. Now, 3 s after content comes or a holder may have gone, the queued versions that no member offers are checked on the disk.
Each queued version adds 1 ms to that wait, which bounds the work. An index from content to versions would be immediate, but costs memory for every want, and misses a file that is made of several others' chunks.

Seed 203013361, on 7eda718, was a fault of the check, and [already had its excuse](keeping.md#afterwards): the device had deleted the file a month before an edit of it came.

Wrong guess: "would not survive a power cut" sounded like an early acknowledgement. In the three that were traced, every byte was on the disk.

## What "saved" and `sync` said of changes that wait

Each has a test in `replica/barrier_test.go`.

| Wrong answer | Cause | Now |
|---|---|---|
| An undo of content that is elsewhere was called saved before it showed. A `sync` left it out too. | Its header is all that it writes, and only shown versions were owed. | `--wait saved` waits for a new level, `InEffect`, under the usual bounds. A device owes its own waiting changes. |
| A `sync` succeeded without the rename of a lost placeholder (seed 5702309 on 28e1840). | The rename had gone back to waiting, and was waived only once every member was in reach. | It is waived as soon as its file has left the folder. One `sync` or `verify` tells of it. |
| `sync` said "a change was lost" twice running. | Losses come in batches: a file, and 3 s later its rename. A receipt could also see a waiver before it was noted as untold. | `sync` fails only once nothing more is about to be waived, and names the paths. |
| `verify` named a lost change at a path that was whole. | A rename names the bytes that it was made on. It stays in the folder when an edit made apart replaces those, and was called damaged when they were lost. | A move or touch that gives no file its bytes is no damage. |
| With a file that has no copy, `sync` failed only by its timeout. | It could not tell that from content which has yet to be noticed. | It asks again after 4 s, which covers that notice, and then fails with the paths. |
| A `sync` that began while a session moved took the member for away. | It counted the members that it had itself met. | The end of each member's flow is remembered instead. So a `sync` or a wait for all just after a member stops takes up to 2 s. |
| After a restart, an absent member counted for a deletion or a move that it could not show. | The index left out its blocked content, and kept the headers, which count too. | It leaves out both. |

| Option for the undo | Why not |
|---|---|
| Fetch first. | That can be a whole disk. |
| Show it at once. | It would hide a file that can be read behind one that cannot. |
| Have `Saved` itself wait. | `fsync` on the mount, and the undo that goes on by itself, wait for that with no bound. They would hang on an absent member. |

A link to, or a change of mode of, a file whose only copy is lost shows at once. It was still called saved after it had gone back to waiting with its file. It is now called lost.

One thing remains. After a restart, a waiting change of the device's own that no member is known to hold cannot be told from a torn write, so only `sync --wait synced` or `all` waits for it, as content that is coming.

## What is left

[Recent sweeps](#the-sweeps) fail about one schedule in 20,000, of several kinds. A million have not been run.

- Content that comes with another version is noticed only some seconds later, and only if no member is known to hold it or one in reach offers it. Until then its copy is not counted.
- A backup that is restored, and is not found to be old, has no doubt of absent names. It can deny a large synced save whose mark the other holder has lost in a power cut, until that has come.

## The sweeps

For 0.2.0, 350,000 fresh schedules ran on 5c99697, and 177 failed: 62 honest, 54 durable, 25 kept, 18 running and 18 same. The commonest kinds are traced above, and in [Keeping](keeping.md).

Then 430,000 fresh schedules ran in batches, each on the newest commit, while faults were being fixed. 34 failed, 8 of them a new check of the order of history. That is not a million, and no commit ran more than 30,000.
[The last seeds](last-seeds.md) has the causes. Replay one on its commit with `lockbox-lab sim --trace --seed=N`.

| Commit | First seed | Schedules | Failed |
|---|---|---|---|
| 99c8369 | 400000000 | 20,000 | 3 |
| a634305 | 400020000 | 10,000 | 2 |
| ecea139 | 400030000 | 10,000 | 0 |
| 9a28763 | 400040000 | 10,000 | 0 |
| 039df15 | 400050000 | 10,000 | 0 |
| bccec01 | 400060000 | 10,000 | 1 |
| 67a96f8 | 400070000 | 10,000 | 0 |
| ed30a81 | 400080000 | 10,000 | 0 |
| 3dcedf2 | 400090000 | 10,000 | 1 |
| 1f6551f | 400100000 | 15,000 | 1 |
| a25fbec | 400115000 | 30,000 | 7 |
| 0591aee | 400145000 | 30,000 | 3 |
| 9b10874 | 400175000 | 15,000 | 1 |
| 449415a | 400190000 | 15,000 | 2 |
| d23054f | 400205000 | 15,000 | 1 |
| 9126a4d | 400220000 | 15,000 | 2 |
| 45de778 | 400235000 | 15,000 | 1 |
| af88276 | 400250000 | 15,000 | 1 |
| 6020f33 | 400265000 | 15,000 | 0 |
| 44a1143 | 400280000 | 15,000 | 0 |
| 35e410c | 400295000 | 15,000 | 0 |
| feaac59 | 400310000 | 15,000 | 2 |
| 7fa98e4 | 400325000 | 15,000 | 1 |
| cb3aaa9 | 400340000 | 15,000 | 1 |
| 3d78867 | 400355000 | 15,000 | 0 |
| 0d030d6 | 400370000 | 15,000 | 1 |
| e6a4ab9 | 400385000 | 15,000 | 1 |
| 8d2a91e | 400400000 | 15,000 | 0 |
| cc9483f | 400415000 | 15,000 | 2 |

These are open. The fourth came from a shorter run.

| Seed | Message | Known |
|---|---|---|
| 400384971 on 0d030d6 | kept: a put is gone | From its trace alone: four of five disks were lost, and then three again. A checkpoint has the put as dead, and its successor waits for content that is gone. The file is not listed at all, where it should be listed as lost. |
| 400386862 on e6a4ab9 | same: a rename is undone | Not traced. |
| 400422370 on cc9483f | same: two members show different folders | Not traced. |
| 500050152 on e6a4ab9 | same: a deleted conflict copy is back | Not traced. |
| 400425442 on cc9483f | honest: a synced append is denied | Not traced. |

All 36 mutants were caught on 9126a4d, and again with the checks of e6a4ab9. The unbroken product passed its 3,000 seeds both times.
