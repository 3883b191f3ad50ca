# Large files

The goal is four files of 1 GiB at twice Syncthing's speed, on half its CPU. Both halves are missed. Unless
said otherwise, times are from `lockbox-lab bench large` on a 32-core machine with nothing else on it, with
each pair of commits run alternately. On a shared machine the same build ranged from 2.5 to 6.5 s at half
size, which hid every effect below.

## Where the time went

At 6.9 s the work was two phases, one after the other. The files were cut, sealed and stored in about 2 s,
with the network idle. Then one goroutine read, checked, encrypted and wrote every byte, and its 5 s of
CPU were the rest of the wait. (The receiver had been the limit before that: see
[bulk-lane.md](bulk-lane.md).)

| Change | Before | After |
|---|---|---|
| Send chunks while the file is written (652438a), and read the next frame while this one is sent (ea39a83) | 10.9, 6.87, 6.85 | 5.03, 4.66, 4.75 |
| Write one piece while encrypting the next (9516049), on another machine | 8.16, 5.74, 5.68, 5.64 | 5.01, 5.16, 5.04, 4.94 |

The first two were not timed apart on a quiet machine. Read-ahead and a helper for writes had both been
tried earlier and dropped as noise, on a loaded one. Frames of 768 KiB in place of 384 were tried only
under load, showed nothing, and were not kept.

## Sending before the version exists

The protocol needed no change, because a receiver already stores any chunk that passes the gate and asks
only for what it lacks. Nobody can open those chunks until the version brings the key, so a device evicted
halfway has gained nothing. Two things needed care:

- **Sending twice.** The version goes on the urgent lane and overtakes chunks in flight. But the receiver
  learns chunk ids from lists, which it must fetch on the bulk lane, behind those chunks.
- **Collection.** A receiver collects garbage after a lot has been written, and chunks that no version
  claims are garbage. That trigger now waits for ten quiet seconds. If they are collected anyway, they are
  fetched again.

Only whole-file writes stream. The mount's editor spills pages through the same store, and most of those
never become part of a version.

## The limit

A profile with 33 s of CPU in all, under load, after the first row above:

| Where | CPU s |
|---|---|
| Sender: hash twice, seal, and write to the page cache | 7.8 |
| Sender: TLS and the socket | 4.2 |
| Sender: read back and check | 2.3 |
| Sender: take the bytes from `put`, and cut them | 2.0 |
| Receiver: hash, and write to the page cache | 5.2 |
| Receiver: the socket and TLS | 2.8 |
| `put`: read, and copy to the API socket | about 5 |

Syncthing syncs files where they lie. Lockbox first makes a sealed second copy, which is about 15 s of this,
and is by itself half of Syncthing's whole cost. So the CPU goal is out of reach while devices store only
ciphertext.

At the end, two runs on one machine took 3.5 and 3.8 s, where Syncthing took 6.5 and 6.3.

For the wait, one TLS connection is decrypted by one goroutine, which needs 2.8 s of the 3.2 s allowed.
Striping bulk data over several connections would lift that. It was not built: it matters only above about
8 Gbit/s, and every connection must be reset before an eviction counts as seen. Handing `put`'s file
descriptors to the device would save most of the last row, and was not built either.
