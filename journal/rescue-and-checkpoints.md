# What a rescue believes of a checkpoint, and of a lost save

## The problem

An inventory's marks were only believed, and taken back if nobody had the content. Its checkpoints were adopted as any member's, and passed on. A checkpoint cannot be taken back: what it calls dead is dead on every device.
So when two devices had signed one and were lost together, the rescue broke the desktop's sound repository. A busy database makes a checkpoint every few thousand saves, so that is no corner.
[The model](standby.md#what-is-checked) had no checkpoints, and the simulator's check excused whatever one covered.

## Options

| | Result |
|---|---|
| Skip a checkpoint unless the headers have a gap | Tried before: all three scripts still failed. A device forgets thinned saves within the inventory's delay, so there is nearly always a gap. |
| Restore the kept files as new saves | Not built. Each would conflict with the desktop's own version. |
| The machine signs a weaker checkpoint | Not built. With one signature the desktop believes no removal, so each changed file gets a conflict copy. And the headers that link old to new are gone. |
| The machine keeps the checkpoint to itself until the content is found | Designed, and dropped on reading. Its own saves rest on that checkpoint, so none could be deposited. It could not call itself whole, and an inquiry waits for every peer in reach to do so: a second rescued machine or a new phone would have stopped it for good. |
| **Pass it on. A member stages it until the content is found or denied, and then mends by ordinary versions.** | Chosen. Staging and the inquiry exist, and nothing else waits. |

## The rules

1. What a checkpoint would make firm is *vouched* if no member is known to hold it. That holds for any checkpoint that a device takes from an inventory, and on other members for one whose signers have all been removed. A circle that has never had a rescue is untouched.
2. A member for which the checkpoint removes something goes on showing that, until each vouched file has a holder or is disproved. Nobody signs a further checkpoint meanwhile, and no history under it expires.
3. A file is disproved once every member has denied it, and the depot has after that.
4. A disproved file gets its last bytes that someone holds, or is deleted. A unit goes back to its last whole state, as by `restore --at`, and what is left of its later work is copied as incomplete.
5. The machine does that only after every member has installed the checkpoint. A member may know a better state.
6. A taker admits members' inventories first, and each checkpoint where it was written. So it has shown what the checkpoint removes, and history knows when that went. Before, the checkpoint came first, and neither a restore nor an undo could use those versions.
7. A lost save that was only believed is waived if anything outside its unit rests on it. What was deleted after it, and had been there before it, is first saved again.

Rule 7 replaces "what followed it waits again, with no waiver". That took kept files out of the folder, for one repository in a tree that `tar` had unpacked.

## What is checked

The model's world `trips` has checkpoints, and a new invariant: no device but a rescued one ever hides a whole file behind a vouched version that it lacks. 200,000 schedules pass.
0.4.0's two rules are mutants. To install at once failed 151 of 20,000 schedules, and never to mend 209, both counted before the end of a schedule went on meeting until nothing changed.

The simulator's scene `mishap-trip` has two devices sign checkpoints away from a desktop, with keepers that lag and whose clocks are ahead. No scene's check excuses a checkpoint any more.
On 0.4.0's rule 3 of its first 100 schedules list a file that nobody has. [The sweeps](inventories.md#sweeps) of the new rules are with the others.

## Wrong guesses

- **The members' denial seemed enough.** In 4 of 60 schedules the machine deleted a file whose bytes were in the lost device's ordinary parcels, and `recover` then brought them into history only. A belief can be wrong at no cost, and a new version cannot. Hence the depot's turn in rule 3.
  That also ended a deposited edit being called lost: its difference was asked for only before the desktop had supplied the base.
- **That turn could use the record of what is due.** But nothing is in question while anything is due, so the members' answers lapsed, and devices that take turns asked for ever.
- **Only a unit's changes seemed to be states to go back to.** Git's index is replaced by a look, and the inventory keeps only that, so the search passed over the last whole state.
- **A vouched file that a later save replaces seemed to be out of the question.** But that save can be lost too, and then uncovers it. One of 3,900 schedules showed that. Only a successor that can be expected counts.
- **A waiver seemed free once deletions were saved again.** It lets a lost unit's own later changes take effect, and they are then copied as incomplete. So there is none unless something outside the unit needs it.

## Limits

- A member of 0.4.0 installs such a checkpoint at once. The machine mends its repository afterwards, if it knows a whole state from that member's inventory.
- A deletion whose header a checkpoint has forgotten is not known to follow a lost save. Its file stays in history.
- An overwrite that follows a lost save takes effect, and what it replaced is in history.
- Saves that were never synced wait behind a lost one, as a removed device's do, until `recover` copies them aside.
- If two members both show older states, the first to hear every answer decides which comes back. The other is in its history.
- If a member has worked on in the unit, the lost side is copied as incomplete with its lost files listed, and `sync` names those until they are deleted.
