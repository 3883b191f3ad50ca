# Watchers, desktops and sleep

## inotify

A watch on the mount heard nothing of a file that another device created, edited or deleted. The kernel makes events in the system
calls themselves, and FUSE's notices only drop caches: the mount was sending those all along.

| Option | Why not |
|---|---|
| Tell users to turn on polling | Each program has its own switch, and most have none. |
| Make the same calls from a thread of the daemon | Killed while it waits for its own answer, that thread keeps `/dev/fuse` open, and the process can never exit. Reasoned from the kernel's wait, and not tried. |
| Make them from a helper process | Chosen. |

The helper calls `mknod`, `unlink` and the like, and the mount, which knows its thread, answers as if the change were happening now. Nothing
that it asks for reaches the folder. The danger is a call that lands outside the mount, after an unmount or through a link that a peer has
just made. So each step starts by finding a directory that only the mount shows to the helper, and follows no links from there.

A watch on a file is on its inode, which by then has no name. The helper removes it from that same hidden directory, so that the real directory's
watchers see one edit and no temporary file. A deleted directory is not removed, since the kernel would then refuse a save by a program that is
inside, which should revive it. It is shown with no links and dropped, and that gives `DELETE_SELF` too. The first version never sent that
event: it took a directory that can still be described by its id for one that had moved.

A move was at first reported as a deletion and a creation, since the folder reported only names. [With file ids](mount-identity.md) it is a pair of `MOVED` events.

Under load, events were lost: a move came as `CREATE` alone, and a deletion or `DELETE_SELF` not at all. The helper can act only on what the mount makes up when the
kernel asks for the name, and the kernel does not ask for a name that it still has. Nothing but the 20 ms wait put the notice that drops the name ahead of the event.
Once a process had to start in order to write that notice, it often came second. Events now wait until the earlier notices are written. They do so in batches, since a wait for each would
let an import outrun them. With six copies of the test on two busy cores, 19 runs of 30 failed before, and none of 72 after. The other suspect, that a rename now waits for its bytes, had no part in it.
`TestWatchersHearThoughTheKernelIsToldLate` stops the process that writes the notices, and so needs no load.

With two devices on loopback, Vite 8.4 served a module that was saved on the other after 32 to 59 ms (six saves, in place and by rename), of
which 20 are the wait that merges events. An open PCManFM window showed a new file and directory, and dropped a deleted file.

Thunar and PCManFM were then left open under Xvfb, beside `gio monitor` (Debian 12's builds), while the other device created, edited, renamed, moved and deleted files and directories, and imported 500 files.
GIO gave the expected event for each of the nine changes, with renames as renames, and 500 creations. Its watch on one file outlasted two edits. Screenshots of both windows showed the new names without a reload.

Looking at each arriving name, for its event and its directory's time, raised the receiver's CPU for 5,000 small files from 0.84–0.90 s to
1.11–1.25 s (three runs each, on a busy machine). Only directories that a program has looked up get events, so a first sync does not replay the whole tree.

## Thumbnails and indexes

No mount option says "remote". GLib and KDE's Solid compare the type with fixed lists, and `fuse.sshfs` is the one FUSE type on both, so the
mount claims it. `gio info -f` then says `filesystem::remote: TRUE` with GLib 2.90, and still `FALSE` with 2.74, which does not look at
FUSE subtypes. Refusing reads by thumbnailers, by their names, was left out: many run inside the file manager. The two marker files
follow their indexers' conventions, and were not tried against those.

## Suspend

On Linux 6.1 and 6.12, three suspends of four failed while `cp` used the mount. The freezer stops all processes at once, in no order. A process
that waits for a FUSE answer cannot be frozen, and the daemon that owes the answer already is. After 20 s the kernel gives up.

logind's delay inhibitor gives a few seconds' warning. What to do with them was reasoned out, and only the last was built.

| Option | Why not |
|---|---|
| Finish the requests in hand | `cp` sends the next within microseconds. |
| Hold new requests until waking | Waiting for them is the very state that cannot be frozen. |
| Answer `EINTR`, or unmount | Programs fail, and lose their work. |
| Freeze the callers' control groups | They often hold the daemon, or the desktop that must draw the lock screen. |
| Send `SIGSTOP` to each caller, and answer it | Chosen. It stops on leaving the call, and a stopped process freezes at once. |

A shell would take that for Ctrl-Z and give the prompt back, so it is stopped first and continued last. The test found that `script` stops
itself when its child does, so parents are continued too. Stopping it ahead of the shell was tried, and is worse: it reads the news on waking, and stops then.

On a loaded machine the test hung now and then. `script` had not run between the stop and the waking, so it was not yet stopped when we looked,
and stopped itself afterwards. Parents that are still running at the waking are now watched for ten seconds.

A program that was already waiting for an absent file sent no new request, so it was neither stopped nor counted, and the suspend began with it unfreezable.
Every request is now counted. Stopping its program is not enough: it waits for a page that is being read ahead, and the kernel interrupts no such request. So after 1.5 s the mount interrupts
them itself. The kernel asks once more, and the program gets `EINTR` on waking, which `cat` retries. FUSE refuses the error that would restart the call. The suspend may start after 2.8 s of the 5 allowed.

If the daemon died before waking, the programs stayed stopped. A list in the home would help only at the next start. The helper is now told of each process before it is stopped, and continues them when its pipe closes.

`TestProgramsPauseForSleep` uses a fake logind on a private bus. No real suspend has been tried since the change.
