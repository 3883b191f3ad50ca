# Young files wait at the gate out

## The problem

A copy gives the mount one file at a time, and its `.lockboxignore` may come last. 0.2.1 saved the files of about 40 programs, known by name, in the private replica,
and saved them again in the shared one when the program ended or had copied 32 MiB. Ten scripts showed the corners: secrets behind the bound, in a directory that
existed, or made offline; deletions that overtook held files; a copy whose linked rules made all of it ignored. Hard links across the two replicas needed "guests", which had bugs of their own.

## Options

| Option | Result |
|---|---|
| Hold every new directory in the private replica, with no bound (a prototype of 14 lines) | The scripts of late rules pass, but every byte is saved twice, and guests stay. |
| Purge peers when a rule comes late | Not built: a thief could erase history that way. |
| Keep young versions unsigned, and sign them at release | Not built: history, receipts, the index and replay all name a version by its dot. |
| Write the survivors again on a fresh chain when a rule takes a file | Not built: one `.env` would cost a second header for each file. |
| **Sign and store as usual, on chains of their own, and leave those out of the report.** Strike a taken file, and send its versions as stubs. | Chosen. Peers already take stubs, from devices with history off. |

## How it works, and why

- **Whatever rests on a withheld version is withheld**, since headers are admitted in causal order. A deletion, or any save in a repository's work tree, follows other programs' changes, and would
  wait for a stranger's copy. So such a change follows what the batch followed, and not the batch. That is not done inside `.git`, nor for a batch that is about to leave.
- **A program's own later changes do wait.** Order, no wait and no leak cannot all hold when `rsync` adds a directory and then deletes or edits. Releasing at its first edit, as 0.2.1 did, leaks for any copier that also writes a log.
- **A restart needs no write before the save.** The header says that it was withheld, and the file `released` is written before anything leaves. Withholding all that no peer is *known* to have needs no
  flag, but a late rule could then take a synced file after a kill.
- **Batches reuse chains,** or each `mkdir` would add one to the frontier for good.
- **A device that meets a peer says that more is to come.** Otherwise the peer would call a file missing that waits only for the peer's own rules. Rules themselves never wait for a peer, or two devices would each release without the other's.
- **The top of the folder never counts as an empty tree,** so that a new user's first saves go at once.
- **In an old directory a file waits only on a sign of a copy:** an earlier time at its first save, a name like `.NAME.XXXXXX` for a file that is not there, rules at its source, or a program that [unpacks](#later-leaks). With no such signs, `tar x` and `rsync`
  into a used directory would send what 0.2.1 kept.

## Wrong guesses

- *Learning the rules costs nothing much.* A save after a gap went from at most 3.7 round trips to 4.3. The hello now has a digest of the rules, and equal digests need no round trip.
- *The first version's flag says that a file is young.* With history off that version is gone, and nearly every such schedule leaked. The flag is now inherited.
- *An expired version stays a stub.* A replay after a power cut brought its body back, in 1 of 400 schedules. `released` now lists those too.
- *A mirror keeps an empty directory.* A power cut while one was taken lost it, in 6 of 400. It is made a plain directory first.
- *A wait needs no change.* It counted the strike as the file's successor, and called a taken file synced. It now fails.
- *Any other program may pass a copy.* `mv s/* .; rmdir s` inside one lost its order, and the peer brought `s` back in 10 of 24 runs. A change that waits with the copy anyway keeps its place.
- *A copy can linger a moment after any program,* for scripts that start one for each file. A rule that the next command wrote then took files or not, by timing. It lingers only while the parent of its first program runs.

## Later leaks

| Leak | Cause | Now |
|---|---|---|
| A second `unzip` over a withheld copy | A file that is deleted and made again stays synced, and nobody asked whether the deleted one ever was. The same held for a backup by rename, and for a writer's base. | Only a file that no rule can take passes that on. |
| The same, after that fix, in 12 of 12 runs | `unzip` sets the time after the close. What shows is then a touch, and only edits are flagged as young. | A touch or a move goes by its edit. 0 of 60, with `unzip`, `tar`, `rsync` and two kinds of `cp`, each two to four times over. |
| `unzip`, `tar -m`, Python's `zipfile` and `shutil.copy` into a used directory | They gave no sign. A source was looked for only if the file was made with `O_EXCL`. | `young/signs.go` knows unpackers by name, as 0.2.1 did, and any program by the archive among its few open files. A source is always looked for. |
| `init --new-circle` | The carriers of the old folder were all taken for synced. | Those of withheld files, history included, are new again. History is written last, so the first try judged a renamed file's past by its old name, and sent it. |
| The reverse: `ln synced new; rm synced` let a rule take a synced file off the other devices | The link is a young file. | When a synced name goes and all its other names are young, they stay synced, as after a move. |

Two of 400 schedules that delete rules failed. In one, a command did not wait for the answer of the device that had taken the rules, if that was asked late. It now does.
In the other the model was wrong: a job withdrew the placeholder of a save that a power cut had torn, during another call.

In schedule 421 a save is refused on a device that has lost power, and is asking its peers for what it may have lost. That is right, since rules may be among it. A mount waits for that in its lookup, which the test's program lacked.

These held on three real devices, with a copy withheld meanwhile: `git clone`, a lock and unlock, another device's eviction, its own with a new join, a checkpoint,
a cache smaller than the copy, and a full disk followed by a kill, with and without a cache. Each was run once.

## Numbers

`cp -r` of random bytes onto the mount and then `lockbox sync`, with one peer on the same 32-core machine. Seconds, in three alternate runs of each.

| Tree | `cp` before | `cp` after | Synced before | Synced after |
|---|---|---|---|---|
| 5,000 files of 4 kB | 2.99, 3.14, 3.30 | 2.69, 2.82, 2.93 | 4.75, 5.36, 5.45 | 3.62, 3.80, 3.87 |
| 30 of 1 MB | 0.13, 0.13, 0.15 | 0.16, 0.12, 0.14 | 0.32, 0.31, 0.32 | 0.26, 0.22, 0.26 |
| 500 of 1 MB | 4.82, 2.65, 2.48 | 1.78, 2.03, 1.92 | 4.87, 2.68, 2.50 | 2.55, 2.82, 2.67 |

The whole run took 19.7 s of CPU, against 27.3 s (medians). The later build also had local hard links.

## What it costs, and what is left

- A large copy is no longer sent while it is made.
- A program that stays running, and makes two files in a new directory, has them synced ten seconds later. One that never rests waits for five minutes of pauses.
- Files that the rules take are saved twice. Peers learn how many versions there were, and when.
- `sync` ends the wait for a script's copy, and so sends what has come before the rules. It [no longer does](bugs/stalled-unpack-sends-ignored-file.md) for `tar` and the like.
- After a restart, [only history](bugs/rule-takes-a-linked-file-after-a-restart.md) shows that a link is the last name of a synced file.

## What no design can close

A device decides when to send a file from what it has seen so far, and cannot take back what a peer can read. So two runs that look alike up to some moment get the same treatment until then.

**A script with no sign, in a used directory.** One program writes `.env` and `data` from its memory, sleeps, and ends. Another does the same, and writes the rules as it wakes.
They are alike until the sleep is over, however long that is. To keep the second one's file back, the first one's must wait as long, and those are ordinary saves.
A wait from the second file on comes too late for `.env`. A wait for names with a dot would pass this case and fail on `a.key`. Sending the bytes and holding back the key
is the same wait, since a copy that cannot be opened is not synced. What is left is to choose who waits, and that is the programs that give a sign. 0.2.1 sends this file too.

**A copy that is cut short before its rules.** `tar x` reads `.env` from a pipe, and the stream ends at that boundary. Whether the archive ended there, or had rules that never reached
this machine, nothing here can know. Either every such file is sent, or a project with no rules never syncs. If the source can be seen, so can its rules, but a program that
stops after `.env` is like one that picks `.env` for a backup. Ignoring that would leave a file with one copy which its user believes to be synced. Only `cp -r` and `mv` are known never to pick.
A program's exit status would tell some of these cases apart, but a device is not its parent, and is not given it.

A second reader agreed, after weighing a wait for as long as the first file's program runs. That is every editor's first save. Both are in the manual's limits.
