# What `sync` asks of the keepers

## The problem

A deposit is durable at one keeper, and reaches the others a moment later. `sync` asked only its own keeper, and then said "Any changes made there and not deposited are unknown".
In 1,667 wakings by turns, 163 came within about a second of the author's sleep and lacked a deposited save. In 158 a note had overtaken the parcel, so `sync` at least counted it. In five it said nothing.
With a slow link between sites, such an edit waited 70 s behind an import, and `sync` exited 0 throughout.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Call a save deposited only once every keeper has it | Each save would wait for the farthest site, and for ever with one down. |
| Have the device ask all three keepers | A device may reach only its own site. |
| Have the keeper ask the others before it answers each ping | Answers go in order, so deposits would wait behind it, and most pings are not a user's. |
| Mark the listing partial meanwhile | Every other device of the circle would take that for a lagging keeper, and move. |
| A `Poll` frame, which only `sync` sends | Chosen. |

## The rule

The keeper answers a poll once each other keeper has given all that it held, in a visit that began after the poll. One that is silent or refuses is named as not asked, like a member out of reach.
The device polls only while some member is away, and also waits while the listing is partial, which is all that a hub of 0.3.1 can tell it. If that makes no progress, `sync` fails and says why.

The same reading of the code gave four more ways to a false success.

| Case | Now |
|---|---|
| The depot went away after it had answered, as when keepers restart | The sync waits for the next keeper, and fails if none comes. |
| Its last dial had failed, up to 30 s before | It dials again. |
| The device slept, or found its store to be old, in the middle of a sync | It asks everyone again. |
| The device was `catching-up`, with names in doubt | It fails. |

A sync that can reach nobody still succeeds if it has nothing to send, and says whom it has not asked. Scripts on a laptop with no network rely on that.

## Result

One run of each, with real processes on a busy machine.

| Test | 0.3.1 | Now |
|---|---|---|
| An edit waits behind 30 MB, at a keeper with an uplink of 8 Mbit/s | `sync` exits 0 after 2 s, and the old text is read | It exits 0 after 63 s, with the new |
| Wakings by turns in which `sync` passed without a save | 1 of 54 | 0 of 224 |

The second is too small a sample to prove anything about the silent five in 1,667.

## When the size falls

The rule assumed that a keeper can always take what another has. After `--depot-size 0` it could not, nor after a fall to less than one waiting parcel, so keepers that differed then stayed so, and `sync` stalled.

| Option | Why not |
|---|---|
| Call such a keeper "not asked" | `sync` would again pass without a deposited save. |
| No bound between keepers but the disk | One faulty keeper could fill the others. |
| Always the default size between keepers | A keeper that only collects would never drop what has two copies, and would grow to 10 GB under a size of 3 MB. |
| Remember the last size | It needs a stored field, which an emptied hub lacks. |
| The size first, and the default's room for a parcel that still does not fit | Chosen. |

Members' deposits, and chunks sent ahead of their parcel, keep to the size. So keepers exceed it only by what the others had taken.
Two stalls remain, by reading, and in both `sync` fails and says why: a hub of 0.3.1 still refuses, and so does one that would hold over 10 GB with only one copy, until members collect some.
A depot that is turned off with more than 10 GB may drop parcels that have two copies, as a full one does.

## Cost

Two visits between keepers for each such `sync`, and one more round trip to the farthest of them. A keeper that has just frozen holds it up until it counts as silent.
A reader does not poll: at each waking that would be a round trip between continents before the first file opens.
