# A state that is not proven is no side

## The problem

`copyState` gave every copy a fresh [seal](unit-seals.md). So a state that had lost a file became a verified one, under a name that promised a whole conflict copy, or under the unit's own.
Each of its ten callers decided for itself whether what it had was whole, and four did not ask.

## Options

| Option | Outcome |
|---|---|
| Take three exceptions out of the gate | It passes the tests, and mends none of 12 failing schedules. |
| Rename the copy in the two callers that know of a loss | The prototype. It left the rejoin, the late saves and the missed ones. |
| Have `copyState` compare a sum | Half of the callers have none: a `put`, a plain side, a side from history. |
| **A state is not whole until its maker says why it is** | `state.whole` is false by default, and `copyState` looks at nothing else. A caller that forgets gets a copy that claims too little. |

Such a copy is named `NAME (incomplete)`. That is its real name, so release 0.3.1 shows it too. It has no sum and no family. `conflicts` lists it, and the mount hides it from git as it does any copy.

`recover` copies the whole files of a change that cannot show. It gives their unit the same name, since schedule 16108902 made a sealed bundle of one such file.

## Dropping it

A side with nothing of its own is only noise. The prototype dropped it if any parked change had come from all its files. By reading, that is unsafe: two torn devices would each drop theirs for the other's,
and a parked side may never be rebuilt. So it goes only if a whole copy is here, or the same chore can write one.

## Wrong guesses

| Guess | What happened |
|---|---|
| A device knows of its loss before it copies its side. | Damage is found when the content is sent, which is after the copy. The copy then stayed unfinished on every other device, and broken under the unit's name on its own. Another device now ends a new unit that awaits a part which has been given up, and so its author copies it again. |
| The search for a whole side can come after the last check. | By reading, and then in `TestASaveInATornUnitOutlivesTheSearchForAWholeSide`: it pauses, and a save meanwhile was ended with no copy. All that pauses now comes first. |
| Any loss on the way to a state makes it incomplete. | By reading: a unit that lost a file as it was made would have had no side with its name at any later conflict. A loss that all sides share now counts for none. |

## Sides that nobody else will copy

- A late side that has only deleted is copied by whoever ends the directory: [a checkpoint can hide it from its author](bugs/checkpoint-undoes-deletion-beside-new-unit.md). If it was half delivered, that copy is spare.
- A new circle, and a device that joins again, copy [every side that the replay leaves parked](bugs/new-circle-drops-parked-side.md).
