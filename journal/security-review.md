# Security review

The code was read against [the threat model](../docs/threat-model.md) and [the promises](../docs/promises.md), by
a model that had not written it. The main question was what a stolen member, running an altered client, can do
before its eviction that outlasts it. The simulator could not answer that, because its thief runs the honest code.

## What was read

Whole: `envelope`, `content`, `identity`, `circle`, `org`, `invite`, `protocol`, `replica`, `folder`, `link`,
`mesh`, `lan`, `hub` (but not its `wal`), `device`, `disk` and the Go of `web`. In part: `admin` (eviction, keys,
ledger, links), `api` (socket, server, membership), `transfer` (extraction, tar), `store` (records, chunks, index),
`mount` (mounting, the kernel connection, attributes) and `cli`.

| Relied on | Checked against | Result |
|---|---|---|
| `crypto/hpke` | Its documentation | Export-only use is supported. Circle, epoch, sender and recipient are in `info`. |
| `crypto/tls` | Its source | The client's signature is verified even when no chain is. Disabling tickets stops resumption at both ends, so every session proves its key. The exporter is sound under TLS 1.3, the only version allowed. |
| BLAKE3's inner routines | Existing tests | They compare our tree walk, plain and keyed, with the library's own hasher. |
| The keyring | Its source | The secret goes to macOS's `security` on standard input. On Linux it crosses the user's session bus unencrypted. |
| fsync and rename | `disk` | File, rename, directory, in that order. A failed sync is never retried. |
| FUSE | `mount` | No `suid` or `dev`, and at that time no [`allow_other`](mount-core.md#letting-set-gid-programs-in). Only `user.` attributes reach the kernel. Of go-fuse only the logging was read: it prints requests only in debug mode, which is off, or if the kernel sends one cut short. |

No mismatch was found. The multiplexer and the store are the project's own.

## Findings, worst first

All are fixed, and each has a test.

1. [A thief could empty history](bugs/thief-flushes-history.md), one way with the ordinary client.
2. [Writing to a home could add a recipient](bugs/log-on-disk-was-trusted.md).
3. [A hidden version could strike after the eviction](bugs/hidden-version-strikes-later.md). This changed the format of a line's id.
4. [Undo missed hidden files](bugs/undo-missed-hidden-files.md).
5. [Forged versions could keep survivors apart](bugs/version-that-cannot-be-passed-on.md).
6. [An eviction could be kept waiting](bugs/eviction-queued-behind-strangers.md).
7. [An invite code and a core dump could expose the folder](bugs/secrets-outside-the-home.md).
8. [Odd versions could wedge a name or a reader](bugs/forged-shapes-wedge-a-device.md).

A hub now also drops a stranger that takes over a minute to show its log. That has no test.

Reading found all but the third. `TestRandomHostileVersions` was written to confirm the fix of the fourth: it signs
random places, kinds, ranks and parents, and asks that undo bring every file back. The first fix failed it, and one
of the failures was the third finding.

Nothing was found in the envelope's cryptography, the membership rule, the invite's binding to TLS, the epoch checks
of either gate, the API socket, `get`'s handling of paths and links, or the pages' guards.

## The second review: format 2 and locking

Another model that had written none of it read what was added after the first release. It read whole `share`, `unlock`, `hub/vault`, the hub's shares, the
device's and the command's locking, `causal`, `copies` and the sealing of `table`. It read most of `replica` and `folder`, and parts of `link`, `mend`,
`content` and `admin`. It did not read `congestion`, the audit of locks, `format1`, or the cache's choice of what to drop.

The question that found the most was: **what does an honest device write, or delete, because of something that a thief signed?** Undo goes by
authors, so each such chore can pass a thief's work off as the owner's. The second was: what in a message is a count, and is anything walked one by one?

| Found | Before | Now |
|---|---|---|
| **A thief's duplicate destroyed the original.** A device struck the one of two equal files with the higher dot, and purged it. Undo then removed the thief's. | The file was gone, and history had only the thief's copy, which a flood can keep out. | Only its author replaces a duplicate, by an echo that shares the kept content. It leaves history early only if the two authors differ. |
| **One version could hang a device.** A carrier says what replaced it, and could name itself. A cut and a carrier can also replace each other. | A wait for a save, and the thinning of history, followed the ring for ever with the lock held. | Both stop at a version that they have met. |
| **A checkpoint of invented chains wedged every device for good.** 46 bytes list 4,096 missing versions, and each was looked up, at every start. | 20,000 chains: not done in 50 s. | About 1 s for the whole test. Only what exists is walked. |
| Checkpoints had no bound in number, and grew tenfold in memory. | Each rewrote the file of all. | A signer may bring 16 of its own, within one weight. What others pass on is never refused, or devices would differ. |
| A report of invented forks was quadratic. | 49 s for two frames. | 0.4 s. A frame has 8,192 tips at most, and lists are merged, not inserted into. |
| Versions that claim one name were counted afresh at each arrival, and a frame could hold thousands. | 19 s for 1,024, with an eviction waiting. | 0.8 s for 2,000. A batch counts a crowded name once, and the lock is let go every 256 versions. |
| Undo's report on a deep chain of directories was quadratic in memory. | 1.15 GB for 3,000 directories. | A path past four times the limit is cut to its end. |
| Loading directories in the order of their ids could walk all the ancestors of each. | 100,000 deep: the benchmark, with its setting up, was not done in 70 s. | 0.6 s. Parents are placed first. |
| Two duplicates that repeat a few chunks, to a stated 2^60 bytes, were compared to the end. | The job that makes checkpoints and repairs never returned. | The comparison's steps are bounded by the distinct chunks. |
| A bare header that was sent as "synced" waited for ever. | No checkpoint was made again. | It is given up like any version that nobody has. |
| A thief's edit that a fork made an honest device repeat seemed, elsewhere, to be that device's. | Undo said that history was incomplete. | An echo's victims are put down to the original's author too. |
| A thief who struck the original of an echo had an honest device strike the echo, as a chore. | Undo passed over the file in silence, once the original had left history. | An echo remembers who ended it. |
| Eight stated sizes of 2^60 overflowed the counts that start a collection. | | They saturate. |

Each has a test or benchmark in `replica/stolen_test.go` or `folder/deep_test.go`, which fails or hangs without the fix.

For duplicates, a mark on the kept version was considered. It would be local, so a device that joined later, or rebuilt its index, would still
remove the file. The echo costs a second header for each duplicate, and one whose author has gone stays stored twice.

A quota on versions at the gate was considered for floods. Survivors must take whatever another has accepted, so it could bind only an author's own
sessions, and moves and merged directories get round any count by name.

### Where nothing was found

| What | Why it holds |
|---|---|
| Shares | One piece is `s` plus a multiple of a hash of `s`, which hides it if the hash is a random oracle. Each use of the keys has its own label. A piece is noted before it leaves, and erased under the same lock as it is given. |
| The index | Each run and manifest has a random salt, and so its own key. An offset is used once as a nonce. The manifest names each run's salt and size, so runs cannot be swapped or cut. An old manifest with its runs is an old disk. The key comes from the signing key, which is under the share, and is new after a join with a new key. |
| Ignored files | Their keys are sealed under the device's, so the share guards them too. |
| Dropping copies | Answers end with the epoch, are numbered, and are checked again as they leave. |
| QUIC | `CloseWithError` returns after the send queue has ended, as its source shows. Repair shards are resent only through that connection. No session tickets, so no 0-RTT. |
| Padding | It is Padmé, and a reader refuses any other. A frame is one block that states its size, and is decoded into a fixed buffer. |

Fuzz targets were added for the statements and pieces of shares, guarded keys, allowances, the vault, notices, segments and the ledger of checkouts.

## What the second review left

**A repeat lost its author.** A strike had no origin, so one written again after a fork was put down to the device that repeated it. An echo
had one, but passed on whatever origin the thief had claimed. A repair's header now lists every device that has signed the change. One name
would not do, since the thief can put another's there. The list keeps the latest 32, so stuffing it does not push the thief out.

**A peer could confirm frames that it had not read.** Confirmations decide one thing: whether a link is reset at an eviction. Copies and
drops go by reports and answers, so nothing was lost or called safe. But an eviction was called seen while frames for the thief could still
leave. A confirmation that proved reading would need a secret in each frame. Instead an evicted peer's link is always reset, and it hears of
its removal when it dials again. A member that stays can lie in the same way, and gets only what it could ask for.

[Checkpoints](checkpoints.md) and [floods](floods.md) have the rest.

## What is left

[The threat model](../docs/threat-model.md#what-a-stolen-member-can-leave-behind) has what users should know. Besides:

- **Millions of invented chains,** given to survivors that are apart, can add up to a checkpoint or a report that is too large to pass on.
- **Undo trusts dates** between the last honest change and the time given.
- **After damage, a store file is searched for the next record marker,** which can lie inside bytes that a member
  chose. Such a record cannot hold a valid wrap, but could be a wrongly named chunk.
- **Floods.** A device has 64 slots for handshakes, and a hub checks as many forged records as it is sent.
- **The simulator's thief is still honest code.** Forged versions are tried only in the `folder` and `replica` tests.
