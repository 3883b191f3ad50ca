# Upgrading: room, and a daemon that was not restarted

## Room

A home of 0.1.0 with 20,000 small files and 1.5 times its index free converted, met its peer, filled the disk and refused every save for good. The conversion
fitted. What did not was the first meeting, when each device holds the other's conversion of every version beside its own. With 2.05 times it failed one run in three,
and with 3 it passed.

`store.Revert` took back a conversion that ran out of room, for the old program's sake. It could not cover this case, which fails after the point of no return. So
the room is now checked before the first write, for the peak at the meeting: four times the index, counting the old reserve, which is a little over one. With 1.5 times
free the device refuses and 0.1.0 opens the home. With 3 it converts, meets and saves. `Revert`, its marker file and their crash states are gone. If another program fills the disk
after the check, the next start goes on from where this one stopped.

## Another release's daemon

New commands against a daemon of 0.1.0 gave an empty verdict and sent ignored files, with exit status 0.

| Option | Verdict |
|---|---|
| The daemon checks a header | The old daemon does not, and has acted by the time that its answer shows it. |
| Ask for the release first | A round trip for each command, and a race with a restart. |
| Name the release in the path | Chosen. Every release answers 404 to a path that it does not know, and does nothing. |

Programs that use plain `/v1/` are not affected. Two builds that both call themselves `(devel)` cannot be told apart.

The packages restart only the system's units. Restarting a user's device would pull the mount from under their programs, and with a keyring would unlock a laptop that was locked.
