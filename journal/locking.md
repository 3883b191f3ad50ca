# Locking, and a share at the hubs

## The problem

Eviction protected new files only. A stolen laptop kept the whole folder under a passphrase, or under a keyring that opens at login,
and an eviction that was "complete" said nothing about that. [The format](../docs/formats/locking.md) has the scheme. This page has the
reasons. Only the chosen options were built. The others were rejected by argument, except where a figure is given.

## Getting keys out of memory

| Option | Verdict |
|---|---|
| Close the device and zero what we can reach | Go copies secrets into stacks, cipher states and freed spans that no code can name. |
| A supervisor, with the keys in a child | Sure, but every device pays for a second runtime all day, and signals must be passed on. |
| `execve` of the same command | Chosen. The address space is gone and the process id stays. |

`execve` brought a second benefit. logind's inhibitor is a descriptor that closes on exec, so the machine is let go to sleep at the very
moment that the old memory is gone. `TestLockLeavesNothingInMemory` searches for ten secrets, and first checks that it finds keys and
text in the unlocked device. `unlock` derives the key in its own short process, so a wrong passphrase or a refusal leaves nothing in the locked one.

The first version closed the API socket across the exec. A test that polled `status` was told that the device was not running, and
`evict` takes that as leave to open the home itself. The socket is now handed over.

A woken laptop does not unlock by itself, even with a keyring. If it did, opening the lid of a stolen one would put its keys back in memory.

## Where the pieces live

A stateless hub, which decrypts a piece that the device carries, would survive blackouts for nothing. But it has nothing to erase, so
safety would rest on every hub remembering every eviction. With stored pieces, losing data fails shut.

**The share is derived from the keys that it seals**, not drawn afresh. A random one must be agreed between a disk and three hubs across
kills, and an old copy of a home would overwrite the current one's. Derived, every deposit is the same deposit. The same goes for the
line's slope: pieces from the device and from the root key combine, so they can be moved one hub at a time. The price is that nothing
rotates until the keys do, which [they now can](free-blocks.md). Two hubs that have ever kept a circle can make its shares between them for as long as its devices keep their keys. Removed hubs
erase theirs, but one that was down must be wiped. Rotating at each change of keepers would fix that for running devices only, and
would need two generations of share in flight.

With two hubs, two of two would stop all unlocking whenever one restarts. An accepted eviction is on both, so each holds the whole share.

**One file for each home, not the hub's write-ahead log.** A ticket has 1.4 kB, so 180,000 would take 250 MB of memory, and erasing one piece would
mean rewriting the lot, 250 times a day. The worry was two syncs for each release, at 1,200 releases a second on each of three hubs. One run on one shared ext4
disk woke 100,003 devices in 55 s with none refused: p50 14 ms, p99 83 ms. That took 2.2 of a hub's four cores. On the same kind of machine, while it was
overloaded by other work, 9,000 at the same rate had a p99 of 3.1 s, so the margin is not large.

## A hub cannot tell a restore from a restart

The hubs' rule for being sure of a log covers one keeper that was emptied or restored. Restore all three from last night's backup, and they
agree with each other that the laptop is a member.

| Option | Verdict |
|---|---|
| After all keepers restart, wait for an admin or a running member | Every power cut, and every restart of a lone hub, would strand the fleet. |
| Keep pieces in memory only | The same. |
| Have each file name its own birth time | Chosen. No program can set it, so a copy gives itself away. |

With that check taken out, the case "all are restored" of `TestAStolenDiskAndItsSecretOpenNothing` exports the file. Dropping copied pieces outright would be simpler, but moving a hub to a
bigger disk would then cost every sleeper its spare. So they are doubted until the other two keepers vouch for theirs.

## Snapshots

A snapshot of a whole disk keeps its files' births. With two keepers rolled back and a third that had been down for the eviction, all three gave up their pieces.
We first wrote that off as the same as a power cut. It is so only on the hubs that were rolled back: the third had talked to them *after* the snapshot, and so had
every hub that is no keeper.

| Option | Verdict |
|---|---|
| Count erasures, and tell the other hubs | The keeper that was down never hears the one count that matters. |
| Count beats | A hub that runs alone for long enough counts past what it lost. |
| A counter in a TPM | A virtual one is rolled back with the machine. |
| Sign the time every 10 s, and remember when this disk says that the hub was down | Chosen. A mark from inside such a gap proves a rollback, however late it is shown. |

The marks are signed, or one bad hub could strand every sleeper by making one up. A rollback changes a number that is mixed into each file's birth, so the
rule for copies does the rest, and no file is rewritten. `TestKeepersThatAreRolledBackReleaseNothing` gets all three pieces without it.

What is left, no design can see. If every hub that heard from them since is rolled back too, or out of reach, all the disks in reach hold just what they would after a power cut
at the snapshot. Whatever unlocks after that cut unlocks here, so the only defence is the first rule above: to strand the fleet after every power cut.
The half minute is ours: up to 10 s each to make a mark, fetch it and save it.

## Saying "no" honestly

A list of releases is not enough, since a laptop may have been running when it was taken. So a device signs that a named spell has ended, with the
key that only an unlocked device has. Three traps turned up on paper:

- The signed word sits in the locked process until a hub takes it. A thief could ask under the same spell and then replay it. So a request
  gives the spell, the word gives its hash, and the spell dies with the lock.
- A thief with the keys could date the word before the loss. So the hub's time of hearing counts.
- An allowance never expires for a thief. So the answer stays unknown until a later word says that the share is off the disk.

Every unlock is on two keepers, so two unbroken accounts would do. All three must answer all the same, in case one is a snapshot.
A try that got one piece and then failed counts as "yes". That errs on the safe side.

A model that had not written the scheme [has reviewed it](security-review.md#the-second-review-format-2-and-locking).

## What remains open

- `restore-shares` trusts the hubs' logs and its own ledger. After a blackout, an eviction known only to another admin, or to sleeping devices, is
  missing from both, and a thief's plea looks like a sleeper's. The manual says to refill first.
- A release goes to whoever has the disk and the secret. The owner and a thief with a copy are alike to the hubs.
- Only logind's sleep is followed.
