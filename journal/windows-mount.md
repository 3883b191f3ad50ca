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

Of 363 of the mount's tests, each run for at most 30 s at a load of 100 to 170, 272 passed and 2 were skipped. Eight more passed when given longer.
The list's header says what the rest need. An earlier run had left five failures untraced, and none turned out to be Windows':

| Failure | Cause | Now |
|---|---|---|
| SQLite's "unable to open database file", in three tests | `strace` showed `open(m.db-wal, O_CREAT)` giving `ENOENT`. The core drops a stray log as it is opened, with `ESTALE`. The adapter looked again and found nothing, but Linux, which had found the name, goes on to create it only after `ESTALE`. WinFsp does so after `ENOENT` (`FileOpenIf` and `FileOverwriteIf` in `src/dll/fsop.c`). | The libfuse driver says `ESTALE`. Two pass, and the third gets as far as its `ln`. |
| `ENOENT` in `TestCreateWhileTheNameComesAndGoes` | The same, with a deletion from elsewhere. | It passes. Linux repeats an open only once, so it could still lose the race, and is not in CI. |
| A wrong time in `TestRsyncAndTar` | `tar` sets times with `UTIME_OMIT`. libfuse 2 drops such a call unless a flag is set, which cgofuse does not offer. WinFsp never passes that value. | Left out. |

Repeating the list found a fault outside the adapter. `TestAChangeUnderALockAndOneThatWaitedAreBothKept` hung in 9 of 44 runs, with the device's stack going round `follow` and `align` in package `ignored`.
When a `.git` became a conflict copy, a mirror below it could follow first, which made a second mirror at the new name. The ignored store took the two for rival units, so they did not merge: one showed as a conflict copy, and was sent to its place again.

| Option | Outcome |
|---|---|
| No units in the ignored store | Simpler, but it changes how ignored repositories are stored. Not built. |
| Empty the one that comes out as a copy into the other | Chosen. 48 of 48 runs pass. |

`TestEvictionUnmounts` failed once in five runs, and is left out. The libfuse driver lets Linux cache a file that is open both ways, so that it can be mapped. A read that comes before the eviction is then answered again after it.

CI runs 245 tests, each in a process of its own. In one process, those that are not parallel would run one after another: 435 s of the first run's 1,960.
They passed five runs, apart from that hang, and take about 960 s of processor time.
CI has a list of tests to run, and not one to skip, so that a new test of something that only Linux has cannot fail there.
