# An undo that comes to the same, however late the changes come

**Problem.** An undo of an evicted device ran again only when a member connected. A change that came from a depot or by `recover` stayed, and `status` did not say so.
Three fields (`Covered`, `Unfinished` and the members last met) tried to foresee when no more could come, and each round of testing found a way round them.
A later run could also do harm: one deleted the owner's file, and one took a member's commit out of the copy that its user had kept.

**Invariant.** Once its user has approved what waits, an undo that ran early ends as one that had everything at once, except that two honest sides may trade the name,
and that a member's late edit keeps what was put back beside it. No honest text is lost, the list is what happens, and a further run finds nothing.

## When it runs

| Option | Result |
|---|---|
| Add the depot and `recover` to the events that start a run | Not built. It is the same guess with two more cases. |
| Run after every change by anyone | Not built. A run reads every version, so each save would cost a pass over the folder. |
| Run when the tree says that something of the device's has taken effect | Chosen. That is one of its versions, an echo or put-back of one, or any copy or end of a unit, since any member may copy a side. |

It also runs at each start, so nothing has to survive a crash but the device and the time.
The first plan ended an undo after 30 days. That was worse than before for a spare laptop in a drawer, so it only sleeps then, and one more version by the device wakes it.
Asleep, it does not run at a start: with its history expired, it could only report that.

## What a run decides

The first guess was that the rules were sound, and only the trigger was wrong. A test that plays each random theft twice, early and late, showed otherwise.
With the checks on lists and on honest texts, 106 of 800 thefts failed, though about 40 of those only because the check did not yet let a name stand for its conflict copies. The faults had five causes.

- **Sides were weighed one at a time, by what showed.** So the result followed the order of arrival, and a real run differed from its dry run once it had written a step.
  Now all the sides that will claim one name are planned together, by the states that they will have. A side goes if another will have its earlier state, or has gone on from it.
  The list then has only what the side that takes the name lacks. It used to show a whole repository as deleted.
- **A side that the thief had deleted was in nobody's copy.** If the unit forked meanwhile, a member's work in that side was lost with exit 0. Every line that ends in the device's change and shows nowhere is now weighed.
- **An undo's own deletion passed for a user's.** That deleted the owner's file at a second, wider undo.
- **The sides of a conflict share an id.** An edit of one counted as taking up the other, and to strike the thief's echo of a side deleted a member's echo too.
- **History forgets the undo first.** What the owner writes and replaces is thinned, and what a thief wrote is not. A day later a repeat brought old files back, or called a unit `built-on`, in 12 of 48 thefts.
  The old undo had seldom lived so long. A thinned version's header now counts, and an undo's note in a unit is never thinned. To spare all of an undo's versions would let a thief pass history's bound by calling its saves undos.

## What still waits for the user

A run that nobody asked for deletes only a late change to what it has put back, and takes no name from a member's work. We weighed letting it take back any late commit, since a commit always adds files and so always waits.
But a late commit may be the owner's own, made offline after a time that was chosen too early. So it stays, and `status` names it.

## Wrong guesses

- That a dropped side which an undo had already taken back needs no second look. It had been dropped for having the same files as the thief's side, which then went too.
- That a returned side could be known by its line. One from before the first stamp has none, and it was returned, dropped as spare and returned again without end. Sides are now compared by their files first.

## Numbers

Of 1,200 fresh random thefts after these fixes, 3 failed, and of 1,000 more 5. None had lost a text. Two left a name with the thief, and one let a spare copy pass the name to another side: those are fixed, and are stories in the test.
In the others the list named a side by the wrong one of its names. Some of that is left, where a side that was dropped as spare returns beside one that a member has renamed, as at seed 9407.

## Cost

A pass over the folder at each start, and at each conflict of any unit, for 30 days. While something waits, another every 30 s, or less often if that would be over a twentieth of the time.
Each state that a member made between two of the thief's changes is kept as a copy. If several units have files that were moved between them, their undo is rehearsed first.
