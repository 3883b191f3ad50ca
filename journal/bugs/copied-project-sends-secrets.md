# A project that was copied onto the mount sent what its own rules covered

**Found by** the tester of known limits.

**Symptom.** `cp -r`, `mv`, `tar x` and `rsync -a` each sent `.env`, which came before the `.lockboxignore` that covered it.

**Cause.** The rules decide when a file is made, and the mount is given one file at a time.

**Fix.** What a copying program makes goes to the private side, with an attribute that says it is only *held*. When the program ends or rests for ten seconds, or
at a `sync`, the rules judge each entry: it loses the attribute, or is sent. The attribute is in the same version as the entry, so a start after a kill finds them all.
`status` counts held files as not synced.

**Test.** `TestCopiedProjectSendsNothingThatItsRulesCover`, `TestHeldFilesAreNotCalledSafeAndSyncAfterAKill`, `TestSyncSendsWhatIsHeldThoughAProgramHasItOpen` and
`TestHeldFileThatIsEditedOrDisplacedStillSyncs`.

## What was turned down

Both on reading, with no figures.

| Option | Why not |
|---|---|
| Save on the shared side, send nothing, and purge what turns out to be covered | Order and links would come free. But reports, pulls, lookups and pushes would each have to leave out part of a chain, and peers would wait for it. |
| Hold whatever any process puts in a directory that it has just made | git, SQLite and builds do that too. Their files would lose their order, and have no history while held. It also misses `tar -C`, and rsync, whose directories another process makes. |

So programs are known by the names of their processes, in `mount/makers.go`.

## What went wrong on the way

- Held files were remembered by id and name. rsync renames a file and then links it, so neither of its names was the remembered one, and it stayed held. All of a file's names are now looked up.
- Sending made separate files of hard links, as `unignore` always had. It links them now.
- Directories lost the times that `tar` and `rsync -a` had given them, since their files came later. They are dated again at the end. Leaving the time out until then was worse: a second rsync saw it change.
- `tar c` just after a copy failed with "file changed as we read it". A program that opens part of a finished copy now waits until that has changed sides.
- Having a private side used to mean having had rules, which makes an emptied device refuse new files. A device that has only held files is not taken so.

## Cost

One run each, on 32 cores with a load of about 40. Seconds until `cp -a` returned, and until `status` said safe:

| Copy | 0.2.0 | Now |
|---|---|---|
| One small file in a directory | 0.01, 0.02 | 0.04, 0.09 |
| 4,000 files of 4 KiB | 4.2, 4.2 | 4.7, 8.0 |
| 300 MiB in one file | 0.6, 1.0 | 0.8, 1.7 |

Nothing of a copy is sent until it ends, so on a slow link the transfer no longer overlaps it. A file manager, which does not end, adds ten seconds. Each file is sealed twice, and
needs room twice while it changes sides: one that is larger than the free space stays held, and the device says that it is not synced.
On a disk of 300 MiB, 40 files of 5 MiB went through in 1.7 s. One of 170 MiB stayed held, `sync` failed and named it, and it was sent 4 s after the disk had grown.

## Scripts, and copies that are cut short

A script is on no list, and a cut copy never brings its rules. But a program that copies a file has its source open, so `mount/sources.go` finds that in `/proc` and reads the rules beside it.
It asks only about a program that has made the directory, and gives up after four files in a row that are no copies. What those rules cover is held.
For `cp` and `mv` it stays ignored whatever follows. A script may have picked that very file, so there the folder's rules judge it in the end.

Tests: `TestScriptThatCopiesAProjectSendsNothingThatItsRulesCover`, `TestCopyThatNeverBringsItsRulesSendsNothingThatTheyCover`, `TestFilesThatArePickedFromAProjectSync`.

## The order of `rsync --delete`

Held files were overtaken by the same run's deletions. With `--delete-after` or `--delete-delay` they are now sent before the first deletion (`TestLateDeletionsOfRsyncDoNotOvertakeItsNewFiles`).
Plain `--delete` deletes in each directory before it copies there, so it promises no such order on a local disk either. Sending at its deletions would send files ahead of their rules.

## Still sent

- What `rsync` or an archiver has made before the rules, if it is cut short, rests for ten seconds, meets a `sync`, or has copied 32 MiB. Its source is an archive, or another process's.
  A file whose rules never come looks like one that has none, and a wanted file must not stay on one device.
- The same for a script that is cut short, or that closes each source before it makes the copy, or that did not make the directory.
