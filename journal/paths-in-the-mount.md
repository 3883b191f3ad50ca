# What a command's path means

Commands took every path from the top of the folder. In `~/Lockbox/project`, `lockbox rm README.md` deleted another file.

| How a command could learn where it stands | |
|---|---|
| Ask the device for its mount point, and compare strings | One more call for each command. Misses bind mounts and links, and cannot see another home's mount. |
| Read the mount table | Linux only, and does not say whose mount it is. |
| **Ask the directory, with an extended attribute** | Chosen. One system call, and the kernel has resolved links, `..` and bind mounts as it would for any program. A stopped mount or a removed directory gives an error, so the command refuses. |

The attribute has no namespace, so a disk cannot store it, and an unpacked archive cannot redirect a command.

Outside the mount, `Lockbox/a` can mean the local path or a directory of that name in the folder. It means the first, unless the folder has such a
directory; then it is refused. Listings print a leading `/` below the top, or a printed path would mean something else when typed again.
