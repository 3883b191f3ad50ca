# A name has one meaning

## The problem

[Parts](parts.md) gave a name two meanings. A new file that stayed open was saved under its name every few seconds, and readers were shown the latest header in place of such a part.
Plans went by the part, and the kernel's cache too. Six scripts showed it: a move to the trash and back cut a video from 7.5 to 1.5 MB on both devices, and `rsync --remove-source-files` archived the part and deleted the whole.

## Options

| Option | Result |
|---|---|
| Teach each plan and the kernel about the later state | Not built. It keeps both meanings, and five such paths were known. |
| Delete the later state, and save no new file until it is closed | Prototyped. `job > log` and a recording were then lost with the laptop. |
| The same, and save what an open file has beside its name | Chosen. |
| Make that copy and the whole one file, which is renamed at the close | Not built. Another device's move of the copy would carry the whole away, and a rewrite needs two files anyway. |

## The rule

A file is a log if it was opened with `O_APPEND`, or grows from saved bytes. Any other new or rewritten file is unfinished until its own program closes or syncs it.
After four seconds what it has is saved beside its name, as its *half*, and then every two. The writer's own listings leave that out, or `tar cf out.tar .` and `for f in *.mp4` would meet it.

| Case | Outcome |
|---|---|
| Another program renames it | Only the mount's node moves, and the half. Over a file, it becomes a rewrite of that. |
| Another program links it | The node gets the name, and the folder gets the link with the first version. Refusing would break `cp -al`. |
| Its own program renames it over a file, or links it | It is saved. That is an atomic save whose close comes last. |
| Another program calls `fsync` | Its draft is made durable, and takes the name after a kill. |
| Another program moves or links it into a unit | It enters the unit with its first version, unless the name is one of the unit's own. |
| The device is lost while the whole is on its way | The half stays, since its deletion follows the whole. |
| A kill | The draft replaces the half, which it finds by the time in its name. |
| It waits for ignore rules | The half waits in the same batch, and counts as its working copy for rules that come late. |
| It may be an ignored file's next version | It has no half, and is ignored if a kill leaves it. |

## What failed

**The whole was sent again.** 32 MB left for a file of 18.9 MB. The whole named its half as the file that it was cut from, but a model counted only while nothing had replaced it, and the half is deleted at once. That deletion follows the whole, so it now counts. `TestASlowCopyIsSentOnce` bounds it.

**The whole waited for its half.** Both were saves by one program, so a device with no room for the half never listed the whole, and could not read it from its holder. An older case showed that. A half now has no place in the order of changes, unless a deletion is to follow it.

**A stop.** At first a stop left every new open file as `unfinished`. That broke an older case, in which the terminal is closed just after a write, and the manual's word that a stop saves open files. A stop by a signal now gives the name to a new file that has only grown, unless it has a half, a refused write or a copier. So a download that is stopped between two writes in its first four seconds still takes its name.

**A sleep.** My first version left an unfinished file in its draft at a sleep, so two tests of the depot lost what was typed just before the lid closed. A sleep, a lock and a stop now renew the half.

**A shell's redirection.** In `(a; echo x >&2; b) > f` the shell closes a copy of its descriptor after `a` has ended. The kernel sends the same call as for the last close, so `f` is saved then, as a rewrite is.

## Files that may become ignored

Nothing tells a stalled `mkstemp` from a lock that is held all day. The first must not leave, and nothing may wait for the second.

| Option | Verdict |
|---|---|
| Withhold its version until the close | What there was. Its program's later saves followed that version, and a restart released it. |
| Take its `fsync` for its end | A dump that is fsynced as it grows would be sent. |
| Keep it with the ignored files until the close | Not built. Every `mkstemp` save would be sealed twice, and `sync` would pass with a recording on one disk. |
| **Give it no version** | Chosen. Its draft is already durable, and already says that it is not to be sent. |

`sync` sends all else, waits for the file, and fails if it stays open. That is a nuisance for a private pid file, but to pass would be a wrong answer for a recording.

At first every such file came back ignored after a stop. That [took a database's table out of sync for good](bugs/fsynced-file-came-back-ignored.md), so one that has had an `fsync` now comes back synced.

## Still open

A move or link of a new open file between ignored and synced names saves the part under its name. Those calls need a version, to decide its side.

## Cost

Other devices see `job > log` only as `log (unfinished …)` until it is closed. A copy begins to leave after four seconds, not two. Each long copy or rewrite leaves a deleted half in history, which shares its chunks.
A recording of 21 MB in 20 s, with an organisation's depot and rescues on, sent 41 and 45 MB. With 0.4.0 it sent 34, and as a log 38. Nothing more left after the close, and I did not trace the difference.
After a kill, a new file that `syncfs` or `sync -f` had made durable is beside its name. A log's part is given while its later state is on its way, as in 0.3.1.
