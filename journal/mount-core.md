# One core for every mount

## The split

`front/mount` named go-fuse's types in most of its files, so no other interface could use its nodes, open files and saving. It now takes plain arguments and returns errors.
`front/fusefs` translates, and has all that is about `/dev/fuse`, the helper process and sleep. A `Driver` is given to `mount.Start`, so the order of starting and stopping exists once.
The scenes that are played for inotify stayed in the core, since they are made of nodes. The process that acts them is behind an interface.

## Outliving a restart of the device

To rebuild its index or take new keys, a device starts again in the same process. Between unmounting and mounting, the folder listed as empty.

| Option | Outcome |
|---|---|
| Give the running core another folder | Every part holds leases, receipts and views of the old one, and each would have to be found. |
| A new core on the same connection, which refuses all old nodes | Safe, but a shell inside loses its directory. |
| The same, inheriting the directories' nodes | Chosen. Ids are never reused, so an old file's node gets `ESTALE`, and the kernel looks its name up again. |

Requests fail during the gap. Making them wait would leave programs that cannot be killed if the start hung.

## Writes to open files, and `sync`

The bounds that are described here and below [have since gone](every-write-is-drafted.md).

The kernel passes `syncfs` only to virtiofs and `fuseblk`. A dirty page as a tripwire would not do either, since the call [does not wait for it](bugs/sync-misses-mapped-writes.md).
So a write is appended to its file's draft before it is answered, without waiting for the disk. Three kinds are left out on purpose:

- A new or rewritten file in a unit. At first all such files were: [see below](#what-syncfs-cannot-do).
- A write while an earlier change is not yet durable, or its program has one to another file in no draft. After a kill it would have overtaken that change. This also spares rapid runs of saves.
- More than 4 MiB, or 1,000 writes, in a second.

The last bound came from measuring. Without it a random write of 4 KiB went from 24 to 76 µs. An append and close went from 500 to 750 µs, until writes within 2 ms of another change were left out
without asking whether that was durable. New files, rewrites, reads and `put` did not move. With both bounds, the write took 26 to 31 µs against 24 to 28, and the append 530 to 650 against 590 to 620.

`sync -f` opens a name first, so the mount takes that open by a process named `sync` as the call. A wrong guess only saves early. For those three kinds, a bare `sync` and a program's own `syncfs` still do nothing.

## Smaller ones

- **A mounted disk image** keeps closed files in its own cache. Before a flush or a stop, a helper syncs each file system that rests on a loop device backed by the mount. A virtual machine's or a FUSE driver's cache is out of reach.
- **A command** now waits until the kernel has dropped what it changed, for five seconds at most.
- **The change time** is the local time at which the version took effect, which the index had already. The author's time hid a late edit from `tar --listed-incremental`.
- **`getcwd` failed in a new directory,** because the helper makes it again for inotify, which unhashes the name for a moment. `chdir` sends an access check, so a directory that has been entered is now only touched. A watcher then gets `ATTRIB`.

## Letting set-gid programs in

Without `allow_other`, the kernel admits a process only if its real, effective and saved group ids all equal the mount's. Those of mutt's locker differ, so no request reaches the mount.
Only root, or `user_allow_other` in `/etc/fuse.conf`, permits the option. Elsewhere no design can help.

At first it was turned on below a directory of mode 700, and the adapter refused other users' requests.
But the kernel makes no request for a cached `stat` or `readlink`, nor for an inotify watch. User 65534 got a file's size, a link's target and the name of each new file in two ways:
after a `chmod 755` of that directory, and when started inside the mount, as `sudo -u` does. So 2b0ec160 took it out.

| Option | Outcome |
|---|---|
| Watch the directory above, and mount again when it opens | It cuts off running programs, comes a moment late, and does nothing about a process that is inside. |
| Cache nothing | Every path costs requests, and inotify still tells the names. |
| `default_permissions`, with a root of mode 700 | A process inside a directory of mode 755 still watches it. |
| The same, with no access for others on any inode | Modes must then lie, or each file must show an ACL, which `cp -a` and `tar` would carry off. |
| The same, with ACLs turned on but never given | Chosen. The kernel asks for the ACL of anyone but the owner, caches no error, and takes one as a refusal. |

It does not ask if the group has no bits, so the prototype still leaked in a directory of mode 705. Such a directory's attributes are not cached, and the request for them is refused.
Root passes the kernel's checks, and so can watch names, though its requests are refused. It could become the user anyway.

Where the option is permitted, this has three costs:

- The kernel asks for a directory's attributes after each change to it. The first decile of 1,500 small new files took 288, 317 and 331 µs, against 353, 248 and 281, at a load of 170.
- It no longer tells of `chdir`, and `getcwd` failed again at once. The mount now looks in `/proc` for a process in the directory, if some program has looked that up.
- By reading, the helper can no longer play an event that needs a write to a read-only file or directory, unless it is root.

A tester had another account try 16 calls in directories of 16 modes: new, listed, after `cp -a` and after a `chmod`, in the owner's group and out of it. It got no name, size or target.
It can `stat` the mount point and its own working directory, as on any disk. The kernel answers that from its cache if asked to, so only dropping the option would hide it. Two faults were mended:

- **A handed file could not be read to its end,** as in `sudo -u postgres psql < dump`. The kernel asks for the size in the reader's name. Such a request has the open file's handle, and now passes.
- **We parsed `/etc/fuse.conf` ourselves.** By its source, `fusermount3` ignores a last line with no newline, and would have refused the whole mount. Now it is asked for the option, and then without.

The mount's tests run as root, so all their devices but the desktop get a `fusermount3` that refuses the option. No mount by an ordinary user was run, since `/dev/fuse` was closed to them, and `TestUnprivilegedUser` then skips.

## What held

Each of 14 kills during appends and updates left a state that the file had been in. Below 1,000 writes a second it had every answered write.
Through a renewal of keys, programs kept their directories and watches, and a stale editor still made a copy.

## What `syncfs` cannot do

Writes to new and rewritten files are now drafted at once too, within the same bounds. Such a draft comes back as `unfinished`, so a kill in a plain save gives no name half a file.
It does not count as recorded for the order of writes: a test caught an update that outlasted its undo file, which had come back under another name.
Once more than 4 MiB is undrafted the file is left to the keeper, or a long copy would be written twice.

A lone save pays for it. From `open` to `close`, the best of 40 went from 0.76–0.90 to 0.95–1.20 ms for 4 kB, and from 3.1–3.9 to 4.5–5.9 ms for 900 kB.
Those are three runs of each by turns, on a machine with twice as much work as cores.

The rest stays open. The mount does not hear the call, so whatever that promises must hold before each `write` returns. For `sync` that means a draft of every write, which tripled the time of small ones and writes each byte twice.
`syncfs` does not touch the home's disk, so against a power cut it means an fsync for every write. `fuseblk` gets the call, but only root may mount it.
FUSE 7.47 is to pass it to privileged servers, and the kernel at hand has 7.46.

A second reader saw two ways to hear the call, and built neither. Both rest on the kernel's writing out a dirty inode with a request that it waits for, and only a mount with a write-back cache has those.
Giving the mount such a cache would hide who writes, and report a full disk too late. A second, tiny mount would hear a bare `sync`, but not `syncfs`, and a device that hung would then hang every `sync` on the machine.
