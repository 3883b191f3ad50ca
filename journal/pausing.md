# Pausing, metered links and changing limits

A user on a phone's hotspot could only stop the device. That closed the folder, and a stopped device hears of no eviction.
The options below were weighed by reading the code. Only the chosen ones were built, and none was timed.

## A pause

| Option | Verdict |
|---|---|
| Close the mesh, and keep the hub | With no hub, no eviction is heard. With one, members wait for a device that the hub lists, and cannot say why. |
| A limit of zero | It holds back the log too, and members go on choosing the device for first copies. |
| Withdraw the leave to talk | Chosen. |

`rules/contact` already holds a waking device's sessions to logs alone, in both directions, for peers and the depot. A pause is one more reason for no leave.
The gate took two conditions. The work was in the waits: `sync`, `--wait all`, a start, `verify` and new ignore rules each took a member's session for a flow that was about to begin.
They now ask `Session.online`, and the hello says `paused`. Depositing needed no change, since it goes by flows.

Tested with a kill just after a pause, a file that had been synced counted as unsynced again. A kill forgets the latest reports, and a paused device gets no new ones. That errs on the safe side, as it does offline.

## A metered link

| Option | Verdict |
|---|---|
| A cache of size zero | A cache fetches second copies, and exists to drop. It also frees the chunks of what it has parked, so a transfer that was half done would be paid for twice. |
| Put off all fetches, as a full disk does | `sync` would wait for content that counts as coming, and a `pin`, a restore or a repair could never finish. |
| Leave versions queued, as if their holders were away | Chosen. That state exists already, is in no report, and ends by itself. |

A fetch may still walk, since that is how a file that has been read to its end is found whole and counted.
Not asking is half of it: saves are pushed. So the hello says `metered`, and the sender leaves content out, and deposits first copies.

An edit with one copy shows only once its content is here, so no reader could ever demand it. Opening a file therefore asks for its waiting edits. The first read gives the earlier version.

## Limits

A connection's windows and socket buffer are sized from the limit when it is made, so a change replaces the connections. Transfers resume.

The flags of `up` were released as holding for one run, and a service repeats them at each start. If the flag always won, `lockbox limit` would not last. If it never did, it would stop working.
So a stored limit records the flag that it replaced, and yields only to a different one.
