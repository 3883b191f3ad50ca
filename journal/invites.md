# Invites, and the keys of a home that comes and goes

A join needs three signatures from two machines that have never met, possibly through a hub that must
not be able to get in itself. The alternatives here were weighed on paper. Only the unlock was measured.

## What the code carries

A short code with a password-authenticated key exchange would be easier to type. It needs a primitive
that the standard library lacks, and a meeting point that a circle without hubs does not have. So the
code is long and self-contained: a 128-bit secret, fingerprints of the circle and the sponsor, and
addresses. With one IPv4 address it is 104 characters. The fingerprints are cut to 128 bits, which saves
51 characters, because fooling the newcomer takes a second preimage and not a collision.

The newcomer checks the sponsor's key before it says anything, and then sends an HMAC of the TLS exporter.
Sending the secret itself inside that connection would also have been safe today. The exporter keeps it
safe if the key check is ever wrong, and costs three lines. Hubs get a separate hash of the secret as the
ticket to relay by.

## Who writes the record

The sponsor drafts it and the newcomer signs first. The other way round, the owner key would sign bytes
chosen by a stranger, and every field would need a check on the side that has the most to lose. As it is,
the sponsor compares one hash. The newcomer does check each field, since a returning key could otherwise
be handed its own leave to sign.

## The lost last frame

The sponsor records the join and then tells the newcomer. If that frame is lost, the obvious
implementation has made a member whose keys exist nowhere. Every file is then wrapped for it, the code is
spent, and a second try adds a second device of the same name.

Saving the new keys as the home's own before signing fixes that, and breaks something else: a refused join
would have replaced a removed device's identity. So the keys are saved aside in `identity/joining`, and
offered again by the next try. A sponsor that finds them live repeats its answer and writes nothing.
`TestCrashesInJoinLeaveOneMemberAndEveryFile` crashes a join at each change of a name on disk.

## A laptop that turns up

The first plan refused `join` on any home whose own log says that it is a member. But a laptop that was
lost, evicted and found again has usually never heard of its eviction, and that is exactly the home that
needs to join. Its old id now goes in the first frame, and the sponsor refuses only if that id is still
live in the sponsor's log. The same field stops a kept key from joining through a sponsor that has not
heard of its removal, where the join would not follow the revocation and so would not count.

`init` has nobody to ask. On a home that may be a member it needs `--new-circle`.

## Ten minutes

Go's timers stand still while a laptop sleeps, and a wall clock can be set back. An invite has both
deadlines and ends at the first. Spent invites are remembered without their owner key, only so that a
latecomer is told "used" or "expired". A used code is also the one sign that someone else got in first.

## Unlocking

The sealed file names its own method, and its salt is the keyring account. Keying the entry by the home's
path would have lost the key when the home was moved.

Argon2id at 64 MiB took 158 to 186 ms of every start in six runs, which is a sixth of the time allowed for
catching up. Cheaper parameters would have helped a guesser as much as the user. The time was not
hashing: the library reads each fresh page before writing it, so each is faulted in twice. Writing the
pages first and freeing them brought it to 76 to 94 ms with the same parameters (3ec9477).
