# A register for what no circle's log can hold

Four faults had one cause. A leaver founded a new circle with an old enrolment file. A root home restored from a backup signed a second list
with a serial that was taken, and the next change brought a revoked admin back. That home could not revoke an admin, or configure a hub, added
since the backup. And nobody could list the staff who never started. Each needs a fact about the whole organisation, and the only such place was
the hub list, which is replaced whole by whoever has the higher serial.

## Where to put it

| Option | Why not |
|---|---|
| In the hub list | Only the root key signs it, so the helpdesk could not offboard. Every device carries it, and released ones parse it strictly. |
| An expiry in the user's certificate | The soundest for expiry, since nothing can be left undelivered. But the certificate is inside a circle's first record, which released devices could then not read, and it does nothing for files that are already out. |
| With the user's circles | A user who never started has none, and a new circle may have other keepers than the old. |
| A set of signed notices on every hub | Chosen. |

The fear was its size. Enrolments go 64 to a notice, so 40,000 people take 2.2 MB on each hub and admin. Enrolling them and handing that to a hub
took 3.7 s, and a later command 0.2 s, on a busy machine. Equal registers cost one round trip, beside the ledger's.

The price of leaving the certificate alone: an enrolment whose notice has reached no hub looks like one from the first release, and does not expire.
So `enrol` tries the hubs at once, and says so if none answers.

## Expiry, when hubs can lose their disks

To an emptied hub every circle is new, and most enrolments expired long ago. Refusing by the hub's clock would shut out the whole fleet after a
blackout, and with it every eviction. Going by the date in the first record lets anyone in who turns a clock back. A hub therefore goes by its own clock only if
it held the notice before the expiry and has asked the circle's keepers: then it would have seen the circle. Otherwise it takes the date. One honest case is
left, a circle that sleeps from before a blackout until after its expiry, and enrolling the user again lets it in.

An ending needs no such care, because it reads no clock: it names the circles that stay. The first plan had an offboarding keep none. That would
throw the leaver's devices off the hubs in the moment between the notice and their eviction, and they would wait a minute before asking again. So it keeps them,
and they hear.

## An old root home

Making serials unique, say from the clock, would have made the stale list win every time. Refusing to sign without a hub would take away the one
way out when all are gone. So a stale list may be signed, and cannot do harm: revocations count from any list, a list with a retired hub is not adopted, and
the home signs the union as soon as it meets a hub. Lists alone could not give that union, since a missing hub may have been removed or never known. Hence a
notice of what each change meant. The test has the old home sign one, three and four lists blind, to land below, on and above the hubs' serial.

A new hub's key is derived from the root key and a salt in that notice, so no secret is newer than the backup. Deriving it from the serial looked simpler, but
two forks would then make the same key, and one may have retired it.

## The code for a forgotten phrase

It is a hash of the request, so nothing is stored and any admin can check it. Eight digits would be easy to match by trying keys, so other members are told only
who is asking and when, and never get the request itself. The code cannot tell a thief who telephones from the owner. It stops the owner's call from approving the
thief's request. Against the thief's own call there is the warning on the owner's other devices, and the admin's confirmation.
