# A state says what it is

## The problem

Testers of 0.3.0 broke [units](units.md) with ordinary use, in about thirty scripts. Most had one of two causes. A device guessed from the order of arrival whether a state
was whole, and guessed wrongly both ways. And it decided from the markers of the moment whether a directory was a unit, though `rm -r` and `mv` take those away in the middle of their work.

No simulation had both units and a depot, nor a marker that goes. Two were written. On 0.3.0, `TestUnitsByTurnsThroughTheDepot` failed 40 of 40 schedules, and `TestMarkersAndMovesAmongPartitions` 1 of 16.

## What to add up

| Option | Outcome |
|---|---|
| A digest of paths and bytes | The testers' prototype. It walks the unit at each change, and so stopped at 200 entries. A running sum of paths would still cost a whole subtree at each rename. |
| A sum that the view keeps, as versions enter and leave | Not built. It needs a hook in each path that changes the view, and a walk of every unit at the upgrade. |
| **A sum of versions, by their parent's id, which each author takes over from the state before** | A change reads only what it replaces. No id crosses a unit's edge, so ids serve as well as paths. |

Something with no stamp can change a unit: a checkpoint, a strike, or a version that recedes. The device then forgets the sum. Its next change walks a unit of up to 512 entries.
A larger one is walked by a chore, in steps, and its states have no sum meanwhile. Those are judged as before.
If a change spoils that walk, the next [waits for a pause](bugs/steady-writer-has-large-unit-walked-without-end.md).

A look rewrites git's index with no new state, so that counts by its name alone. Touches do not count.

The sum decides whether a side is rebuilt without its author, and whether a state may end another. If it is wrong, the side waits and is listed, or becomes a copy that replaces nothing.
It also [gates what shows](#the-gate), and `verify` checks it.

A state also ends no other if one of its versions has been given up, which covers the states of 0.3.0. That alone was thought to be enough.
But in 2 of 300 schedules of a founding, a bystander's replay showed a side with the files that it had deleted, and that larger copy ended the true one. The sum catches both.
It raised no alarm in 48 schedules of `TestUnits`, and nine in 300 of markers and moves, which all passed. Those were [traced later](bugs/sound-unit-fails-its-seal.md).

## The gate

Another device's change shows only if the result matches its seal. The device takes the sum that it has, reads the heads of the files that change, and compares.
Only after a mismatch, or with no sum to go on from, does it walk the unit: at once if that has up to 512 entries, and otherwise as a chore.

| What to do at a mismatch | Outcome |
|---|---|
| Wait | Right while the author has more headers, or a version of that line or basis is on its way. Alone, it would stop a unit for good. |
| Treat it as a gap that closed badly | Not built. Both devices copy, and the later line ends the earlier. After a rollback that deletes the forgotten work. |
| **Wait for those, and then fork, with a copy of no family** | Neither side can end the other. A false alarm costs a spare conflict copy. |

| Wrong guess | What happened | Now |
|---|---|---|
| Only a later state needs the gate. | By reading: the rolled-back device takes its forgotten change for an earlier state's. | A version that is included only by a run with no tag must leave the sum as it is. |
| A founding follows all its basis. | In 200 schedules of being behind, four were refused in vain. | It waits for the basis. |

A look that was made apart can keep an index that the state lacks. So a file that counts by its name alone may be extra.

600 schedules of markers and moves then had 13 refusals. Those that were traced are true ones: a unit born in a deleted directory to which another device had added a file,
or a nested unit that had lost files with the outer one. 250 schedules of `TestUnitsWithADepot` had none.

In one run with a unit of 20,000 files, the receiver took 0.9 s of processor time to get it, 0.2 s for 200 edits and 2.5 s for a rewrite of all. Before the gate it took 0.9, 0.2 and 2.4 s.

Three cases still go by stamps alone:

- A state with no sum, as from 0.3.0.
- One change to a unit of over 512 entries, after something with no stamp has changed it here. To wait for the chore would stop the unit on a full disk, or during a long catch-up.
- A mismatch that nothing more can mend, where no state shows to stay in, or [only a part of one](bugs/receiver-copies-a-part-of-a-state.md). Nothing would have the author copy its side, so it would never show. `verify` names it.

## When a marker goes

| Option | Outcome |
|---|---|
| Copy the directory to a plain one | Not built. Only a timer could tell an unmarking from the first step of `rm -r`. |
| Whatever has ever had a stamp is a unit | It would make units again of directories that have been plain since 0.3.0, with no basis. |
| **A state with a seal is a unit** | The author says so, and older states keep their meaning. A change that deletes the directory at first had no seal. It [now says so](bugs/new-unit-deleted-around-changed-repository.md). |

The cost is that a directory which once passed for a unit stays one. Its conflicts are whole copies, which is the safe error.

## A moved directory against a deletion

| Option | Outcome |
|---|---|
| Write a move for each file | Not built. A rename would cost its whole tree. |
| Take back the deleter's last sweep, as `restore` does | Not built. A sweep is found partly by timing, and its first deletions come before anything says that the directory goes. |
| **The mover brings back what it had at the move** | It knows that from its own order of arrival. The result is that of moving each file, and a repository comes back in a state that it had. |

The end of a unit counts as such a deletion too, for a directory that was moved out before its device knew of the unit.
It writes the directory again to say that this is done. [Other devices now do so too](refill-by-any-device.md).

## What the new schedules found

Of 1,500 schedules of markers and moves, 82 failed after the first fixes. In nearly all, only notes or empty directories stayed parked, mostly since both devices had deleted one unit.
In at least two, devices differed: one had moved a unit into a directory that another had made a unit, and the second left the conflict to the first, which saw none.

## What is left

- A side that has made and deleted a file still counts as work, if the version that sealed the common state is no longer here.
- A unit that is moved out of a directory, while another device makes that a unit and edits the inner one, gets both sides' changes. The other device's side is also kept whole.
- With history off and a checkpoint, a plain side that only deleted files can get no copy beside a unit that was made apart: 1 of 500 schedules.
  The maker leaves such a side to its author. If that hears of the founding only under a checkpoint which has forgotten the deletions, it cannot tell them from the maker's later ones, and takes itself to be behind.
- A look can leave an old index in a repository that was deleted and made again with none.
