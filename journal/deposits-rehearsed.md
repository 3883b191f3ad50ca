# Rehearsing each deposit

**Problem.** The simulator looked at one deposit in four, and only for its own header and bytes. It looked at none once any member had lost a disk, any keeper had lied, or the owner had discarded anything.
After four failures of `recover` it discarded the work without asking why. None of that was counted, and testers found a false "deposited" that 100,000 schedules had not.

| Option | Outcome |
|---|---|
| Look for every header and chunk that a save follows | It would repeat the product's rules for marks, checkpoints and waivers, and so their mistakes. It is used only to name what is missing. |
| Run copies of the depots and of the other members' synced disks, without the author | Chosen. It shares no formula with `deposited`. |

An excuse must now name a fault that struck a missing part. In 8,000 schedules there were 24,424 rehearsals. A lost member excused 155 saves, a keeper 118, a circle with nobody left 25, and a discard 21. Seven recoveries were rightly incomplete.
Eight cores played about 55 schedules a second before, and 46 after, on a shared machine.

The rehearsal found [one bug](bugs/deposited-after-a-save-that-settled-alone.md) at once, and metered links [another](bugs/sender-spins-beside-a-metered-member.md).

**Wrong guesses.** A chunk in a depot is no content unless a parcel still lists it. A replaced save passes with its successor, so a fault that struck only the successor excuses it. A rename needs the bytes of a file that is listed without them.

**Narrowed later.**

| It was | It is |
|---|---|
| A keeper that spoils a listing lies about every parcel in it. | Only about those that it adds, hides or alters: `misreported`. |
| One struck part excuses a save, though others are missing too. | In a rehearsal each header, and each content that the save cannot do without, needs a fault of its own: `explainsEach`. |
| A lost member's report counts only if it came as a note. | So does one that was completed in a flow. |
| `checkEarlier` passes over a metered device's move, uncounted. | The excuse `heldWithoutBytes` counts that. |

**Still wide.** At the end of a schedule, one struck part still excuses a deposit. A fault to any edit of the same text counts, since the two may share chunks, and so does damage to a member that had a part. A cache's `recover` may fail for history that it has no room for.

## Checks that failed a correct product

Each seed fails at 51f15d88, the last at cd228e47, and passes there with only the mended check.

| Seeds | Mended |
|---|---|
| 4200008333 | A rename over another file ends a file as a deletion does. It must carry the same bytes, and the unsynced edit must not follow from it. |
| 4200023394, 4200025617 | A renamed file's entry has its move's dot. The rival must have replaced the very edit that the suspect set apart. |
| 8590057677 | An undo may free a change of its suspect's that was waiting, if it names that as beyond history. This is a counted excuse, and `CheckReport` is as it was. |
| 4200092952 | Upkeep no longer runs inside a write of the log. |

`movedWithItsDirectory` did not ask whether the deleter had seen the move, and now does. It also covers a third device's edit that the deleter had, which is the refill as it is meant.

## Two seeds of 3d444a59

| Seed | Cause | Scene |
|---|---|---|
| 4200096748 | The simulator's owner. Three removed devices had left incomplete work. It tried once for each of its ever rarer looks, and the ten minutes ran out. It now tries every 20 s. | `several-leave-incomplete-work`, which fails there in 15 of 20 takes |
| 4200074262 | Not found. A device with no member in reach lost its content for the second time, and later served a temporary file that a synced save had replaced. | `erased-after-saves-by-rename` has those steps, but passes there in 1,500 takes. So nothing shows that this is fixed. |

## What still fails

About one fresh schedule in 3,000 to 4,000 did at b93f2542. [The seeds](bugs/simulated-schedules-fail.md) are listed with what each shows.
