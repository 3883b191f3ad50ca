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
| FUSE | `mount` | No `allow_other`, `suid` or `dev`. Only `user.` attributes reach the kernel. Of go-fuse only the logging was read: it prints requests only in debug mode, which is off, or if the kernel sends one cut short. |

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

## What is left

- **Replacing an edit that does not exist yet.** A header may name any number on a line. This is
  [now closed for a device that knows it has lost touch](bugs/thief-replaced-edits-to-come.md), and open until it does.
- **No quotas.** Versions, directory depth and the queues for a member that does not read are unbounded. Placing a
  directory walks its ancestors, so a very deep chain is slow at every start.
- **Undo trusts dates** between the last honest change and the time given.
- **Stubs on disk are not verified at start,** since there can be one for each save by rename. One written into a home
  can hide files there, and peers hang up on it, until the scrub or `verify` drops it.
- **After damage, a store file is searched for the next record marker,** which can lie inside bytes that a member
  chose. Such a record cannot hold a valid wrap, but could be a stub or a wrongly named chunk.
- **Floods.** A device has 64 slots for handshakes, and a hub checks as many forged records as it is sent.
- **The simulator's thief is still honest code.** Forged versions are tried only in the `folder` and `replica` tests.
