# The membership rule

## The problem

Devices change the circle while cut off from each other, and one of them may be stolen. The thief holds a
member's key and can sign on any old parents, so whatever it does looks merely concurrent with its eviction.
The rule has to give one answer for one set of records, and that answer must never favour the thief.

## Rules considered

These were weighed on paper; only the last was built.

| Rule | Why not |
|---|---|
| One chain, ordered by a hub | No eviction without a hub, or on the small side of a partition. |
| Pick a winning branch | The losing branch may hold an eviction. |
| Any member may evict; seniority breaks ties | A stolen first laptop is the most senior, and back-dates a counter-eviction. |
| Evicting a device also cancels the evictions that it raced | Learning one more record could then bring a key back. |
| **Revocations only accumulate; grants that race one are void** | Chosen. |

Accumulating revocations is safe only because a device key cannot make one alone: it takes the owner phrase or
an admin. The price is that a thief who also has the phrase can evict the owner's devices through anyone who has
not heard yet. That costs invitations, never files.

Two phrase changes that race void each other, which leaves no owner key. Letting one win would let a thief
back-date the winner. Members keep syncing, and an admin or a new circle is the way out.

## Making it cheap

Validity asks who was live in a record's own past, so the plain reading folds the log once for each record, and
recursively. Two things avoid that. Each record stores which grants its signers stood on, a fact that later
records cannot change. Ancestry is a bit set per record, built for one merge and then dropped, because a hub
keeps tens of thousands of logs and changes few.

Single-threaded on a busy EPYC machine, with `go test ./internal/circle -bench .`:

| Work | Time |
|---|---|
| Read a 7-record log, checking signatures | 1.2 ms |
| The same from our own disk (`Load`) | 25 µs |
| Take an eviction into a log flooded with 1,024 records | 0.8 ms |

Signatures are 98% of the first figure, which is why `Load` exists: 40,000 such logs take 49 s of CPU one way
and 1 s the other. A log of five devices and an eviction is 8.6 kB on disk and 15 kB in memory. Most of the file
is post-quantum public keys.

The plain reading lives on in `twin_test.go`, over names instead of keys. Random forked histories must get the
same verdict from both on every record and every key. Of the 200 fixed seeds, 91 end with a held device and 47
with no owner key, so the awkward corners are reached. Fuzzing 8,000 more histories found no difference.

## Limits that cannot block an eviction

A cap on the log's length was the first idea, and it fails in two ways. As a rule of validity, a thief fills the
log and nothing can follow; exempting evictions still leaves a circle that can never admit the replacement
laptop. As a local cap, two members filled with different floods never reach one epoch, so they never sync again.

What stands counts only what *live* members signed, and applies only to what a device offers. Over the limit we
still take evictions with their whole past. Once the thief is out, its flood stops counting, the survivors swap
their shares of it, and joins work again. A flood can also leave more heads than a record may cite, so the writer
then cites the earliest records that fit, and the eviction voids the joins among the rest.

This bounds a careless flood, not a determined one. An eviction has to be taken with its past, and a thief with
the phrase can put an eviction on top of anything. We found no way round that which keeps the first promise, so
the defence is that long logs stay cheap and the eviction always gets through.

## Smaller decisions

- A record's id leaves out its signatures. Otherwise a signer could mint new records, and so new epochs, by
  signing one body again.
- The found record is signed by a key from the enrolment file, and carries only its certificate. Embedding the
  enrolment itself would let anyone who reads a log found circles in that user's name.
- A join whose X25519 key has small order is invalid. Such a key parses but fails at every encapsulation, so one
  member could have stopped every save.
- A request to replace a forgotten phrase is signed without the admin's certificate, since the user cannot know
  which admin will answer.
- The phrase is nine pronounceable five-letter words. That needs no word list, and a 16-bit checksum tells a
  typing slip from the wrong phrase.
