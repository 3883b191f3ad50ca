# Windows, with only Wine to run it on

The Windows build had only been compiled. Under Wine 8 it could not start, for want of Unix sockets. With that bridged, a mock virus scanner stopped the device within seconds, and 1 of 6 devices failed to become sealed.
Nothing here has run on Windows. What is said of Windows itself is from memory of its documentation.

## The API

| Option | Outcome |
|---|---|
| A Unix socket, which Windows 10 has | Wine has none, so it could never be tested. |
| A pipe named after the home | Any user can take the name first. And a device that locks opens its next listener before it closes the last, which one name does not allow. |
| A random name, kept in `api.sock` | Chosen. Replacing the file is what renaming the socket is on Unix. |

Pipes can be listed, so after a kill another user could take the name that the file still holds. The client therefore checks the pipe's owner. The server's process id was the other way, and ids are reused.

## Files that others hold

Every open, rename, removal and truncation waits out a sharing violation. The first experiment waited 2 s, which a backup program outlasts. No limit would turn a handle that we leaked into a silent hang. It is five minutes, and then an error that names the file.

`FILE_SHARE_DELETE` on our own handles was considered and left out. It does nothing about other programs' handles, the wait already covers our own readers, and without it nobody can remove a pack from under the store. Linux needs a check at each sync for that.

## Births

The plan was to read the time of creation, as on Linux. That would have been wrong twice, and Wine would have shown neither. Backup programs restore the time, so a restored home would pass for the original.
And NTFS gives a file that is renamed over another that one's time ("tunnelling"), so every original would pass for a copy. The file's id has neither fault. Under Wine it is an inode number, which is reused, so restores in place are not tested there.

Earlier releases wrote 0 outside Linux. The device's own record is written only once, so there 0 still counts as the original. The root record takes the first start for a restore, which is the safe side.

## Locking

There is no `execve`. Starting a child and exiting loses the shell or supervisor that waits on the process. So `up` stays as a host with no keys, and a job object ends the image with it.
The host also gives what `CLONE_VM` gives on Linux: a place from which to zero the old image. It may be that endpoint protection objects to `WriteProcessMemory`. The lock then goes on, with a warning.

Windows calls each subscriber to sleep in turn, and the one that locks never returns. So there is one subscription, which tells all followers at once. Wine never announces a sleep, so the test prefix has a `powrprof.dll` that does.

## Starting at login

| Option | Outcome |
|---|---|
| A Windows service | Needs an administrator, and has neither the user's keyring nor their drive letters. |
| Task Scheduler | `schtasks` does nothing under Wine. |
| The `Run` key | Chosen. It restarts nothing, sets no variables and takes 260 characters, so it names only a supervisor of our own, which reads the rest from a file. |

A console program gets a window. Linking all of Lockbox a second time as a GUI program would double the download, so `lockboxw.exe` only starts the real one.

## The installer

wixl 0.101 rejects `<Environment>`, so `msibuild` adds that table. It ignores `AllowSameVersionUpgrades` with only a warning, so the upgrade rules are spelled out.

## What Wine got wrong

- It gives a pipe's first client the instance that should only hold the name. The listener dials itself once.
- It merges the parent's access list into a protected one, and keeps only Unix modes. The home's list is tested under a private parent.
- `GetFileInformationByHandle` fails on a Unix file that is inherited as standard output, so `init >file` fails from a Unix shell.
- `link`'s `TestResetDiscardsWhatTheKernelHolds` passed 20 of 20 alone, and saw an orderly end 1,000 times in 1,000 under load. The reset does arrive: a trace of `wineserver` shows it taking `ECONNRESET` with `SO_ERROR`, which clears it, so the reader that comes later gets the end of the stream. It should be among the first tests to run on Windows, since evictions rely on it.

## Making the run repeatable

| Seen | Cause | Remedy | After |
|---|---|---|---|
| 2 of 11 whole runs had a process exit 1 in silence. In a loop, 2 of about 35,000 starts did. | The kernel puts the heap anywhere in a gigabyte, now and then on the page that Wine needs at `0x7ffe0000`. | Debian's `wine64-preloader` | 0 of 51,000 |
| 2 of 2,786 runs of `lockbox version` were killed, and dozens printed `wine client error`. | Wine's orderly exit races with Go's threads. | The prefix makes an exit immediate. | 0 of 3,720, and no such line |
| A test's directory could sometimes not be removed. | It left a file open, which a finalizer usually closed. | Close it. The packages' tests now run with little garbage collection, so that such a leak fails every time. | |

The first 14,000 starts of the loop showed nothing, which nearly ruled the right guess out. `WINEDEBUG=-all` had hidden the message.

CI leaves out the slow packages that have no code for Windows. Run once, `mesh`, `invite`, `lan`, `clearance`, `table` and the rest of `link` passed. In `files`, `TestTwoSidesActAsOneDirectory` fails every time, within seven steps. Its model is the local file system, from which it expects slashes and Unix's `ENOENT` for a missing parent.
