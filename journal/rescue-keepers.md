# A standby's share at the keepers

[The standby's rules](standby.md) say when a keeper gives its piece. This page has the choices that they left open, and what went wrong in building them. [The format](../docs/formats/rescue.md) has the result.

## One vault, two directories

A standby's piece needs all that an unlock share has: mending, refilling, doubt after a backup, and moving with the list. So it is an entry in the same vault, and "a member" became "entitled by its ticket" in four places.

But hubs take any file in `shares/` for proof that there has been an unlock policy. With standbys there and no such policy, every `init` and `join` would have been told that the hubs had lost it, also by a hub that was put back to 0.3.1.

| Option | Cost |
|---|---|
| Read entries until one is a device's | Every file at each `init`, in just the organisations that have only standbys. An old hub still refuses. |
| A second vault | Each of the thirty callers must know which, and a home does not say. |
| **A second directory, tried when the first has no file** | One failed `open` for a standby. Listings of seals and accounts leave them out with no test. |

## What an old keeper is shown

A hub of 0.3.1 takes the standby for a member. If the others testified to their pieces and then refused it parts, it would count that piece as owed, and never be ready. If they gave it parts, it would have a file in `shares/`.
So they say that they have nothing. The piece is made when that hub has been upgraded.

## Who reserves

A device reserves its share under its own key. A standby's key is only in the signer, so its sponsor connects. That let any member, a thief included, send the true ticket with a false piece.
A keeper therefore takes only a piece to which the ticket commits. The other way round, whoever has had the standby's key could have withdrawn the piece *and the ticket*, as a device may, and so have defeated the 30 days in which an eviction can be undone. Nothing under that key now touches the entry.

## The machine carries the approval

The model has one approval that every keeper knows. Real helpdesks reach some keepers, and the machine others.

| Option | Fails when |
|---|---|
| The helpdesk must reach two keepers | The two reach different pairs, or one of its two goes down afterwards. |
| Keepers pass approvals on | They are apart. It also needs a second set to reconcile. |
| **Each keeper shows it to the machine, which shows it to the others** | The two reach no keeper in common. |

Each keeper checks and counts an approval that is brought as it would the helpdesk's own call, so the machine gains nothing by carrying it. A keeper takes one only for a request that it holds, which bounds what it stores.

## Finding the circle

The machine knows a user's name and a phrase, and only three hubs know the circle. It asks all, as an admin does. An index from names to keepers would save some handshakes in an event that is rare.
The cost is in the refusal: "no such phrase" is true only if fewer hubs are silent than a circle has keepers, and none that answered has a log which it could not confirm. Otherwise the user is told which hubs did not answer.
The refusal is the same for an unknown user, and nothing of the circle but its id is sent before the approval.

## Wrong guesses

- **Words would work as they do for an unlock.** There the home asks in rounds, so both keepers are satisfied in the same one. A rescue holds a connection to each, at its own pace. The first to be satisfied gave its piece and no word, and the second waited for ever.
  The pieces now come with a word, and a keeper that has gone by words is asked until the rescue ends. A word for a rescue names a digest in place of a device, so that it serves no unlock of that machine.
- **Two keepers' refusals would be final.** A test failed once in 40 runs: the standby's join had reached one keeper, and the other two, having asked each other, said that there was none. The machine now bears with them while its patience lasts, if the third holds its request.
- **A member's log would fit in a hello.** Some 35 joins outgrow it, and `standby on` then failed for good. Such a log is now left out, since the hubs have it.
- **The depot would ask whether a piece had been released to a key.** The machine then had to wait for the third keeper too. The log already says that a standby admitted the key, so the question and the wait went.
- **The date of a share would stay with its keepers.** A rescue goes by it to tell a thief's standby, and emptying each keeper in turn lost it. A keeper that is given its piece again now copies it, with the approvals. If all lose it at once, it is unknown.
- **A restored piece would be unproven,** as a device's is until its owner consents. No consent ever comes for a standby, so it could not have mended another. Each rescue has the owner's signature anyway.
