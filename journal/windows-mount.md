# The folder on Windows

The core speaks of nodes, and WinFsp of paths. Its driver cannot run under Wine, so `front/winfs` was written from its source (`src/dll/fuse` at ada6de15).

| What the source says | So |
|---|---|
| Only an open and a rename carry a process id. | A handle remembers its opener. A deletion is taken for the last opener's. |
| A handle's path stays the old one after a rename or a deletion. | Calls on handles ignore it. |
| Flush and release come together, after the program's close has returned. Their errors are dropped, as are a deletion's. | Only `FlushFileBuffers` can report a failed save. `FlushOnCleanup` is new in 2.2, and drops errors too. |
| There is no `O_TRUNC`, `O_APPEND` or write-through flag. | An overwrite is an open and a truncation. Written-through bytes are drafted like any others. |
| Modes become access lists, and back. | One fixed list, of the user alone. A new list is ignored, or saves would make files executable. |
| Sizes are cached for a second. | Turned off: a version that had just arrived would be read short. |
| U+F03F becomes `?` on the way in, and so on. | Turned back, so that a name which has one can be opened. |
| An unknown error number means "access denied". | A table gives the nearest known one. |
| Only listed attributes can be read. | Commands find their place from an unlisted file. |
| Notices are upper-cased, though `getpath` gives names their case. | They are sent, but may miss watchers below the root. Without `getpath`, a search for one name would answer in capitals. |

The view of names is in the core, which hears of every change. Listing again at each miss would make a large copy quadratic.
Directories keep their nodes, and so their names' places, until the mount ends. That memory was not measured, nor was any speed.

A missing WinFsp is treated like files in the way: the device runs, says so, and looks again. So the launcher has no case for it.

## Testing

libfuse 2 has the interface that WinFsp copies. With libfuse 3, cgofuse clears `hard_remove`, and `.fuse_hidden` files would sync. With 2, an open file cannot be read once it has lost its name.
So the adapter's own tests make WinFsp's calls directly, on Linux and under Wine.

Of 321 of the mount's tests, each run once for at most 25 s at a load of 150, 227 passed. Those of sleep, inotify and hard links were not tried.
About half of the other 94 ran out of time, and were not run again. Most of the rest need hard links, extended attributes, `fallocate` or mappings. These were not traced:

- SQLite said "unable to open database file" in `TestLogWithoutItsDatabaseIsKept`, `TestLogThatIsLeftMeetsNoOtherDatabase` and `TestDatabaseThatIsLeftWithItsLogIsMovedAndCopiedWhole`. It may be a fault that Windows has too.
- `TestCreateWhileTheNameComesAndGoes` got `ENOENT`, and `TestRsyncAndTar` a wrong time, probably because cgofuse does not ask libfuse for `UTIME_OMIT`.

CI has a list of tests to run, and not one to skip, so that a new test of something that only Linux has cannot fail there.
