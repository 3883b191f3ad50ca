# An export sent its ignored files when it came back by tar, rsync or cp

**Found by** models testing 0.3.1 (`tar` and `rsync`) and 0.4.0 (`cp`, after four links in a row).

**Symptom.** A part of an export was copied onto the mount without the rules above it. Its keys and links reached the other device.

**Cause.** The export said what was ignored in a list at its top. The mount found that only by guessing a program's source from its open files. A pipe has no source, and `cp` opens nothing for a link. The list also left out an ignored file that was only in a draft.

**Fix.** The names say it. An export writes `.env.ignored-here-backup`, which any rules cover in every release since 0.3.1. `put` turns the name back and keeps the file ignored. `--true-names` gives the old layout.

| What is marked | Why not |
|---|---|
| Only the topmost ignored directory | `cp export/private/* .` sends it all. Scripts that look under `build/` find nothing. |
| Every entry | An ignored repository or `node_modules` is useless without `put`, and its links dangle. |
| **Each ignored file, and each entry of the topmost ignored directory** | Chosen. Only that directory's own name can be sent, and a synced rule usually has it. |

**Cost.** An exported project does not run until it is put back, or exported with `--true-names`. The marks had [two faults of their own](repeated-export-restores-old-ignored-files.md).

**Test.** `TestAnExportSendsNothingThatWasIgnoredHoweverItComesBack`, `TestAnIgnoredRepositoryIsExportedTwiceAndPutBackWhole`, `FuzzAnExportedNameIsCoveredAndTurnsBack`.
