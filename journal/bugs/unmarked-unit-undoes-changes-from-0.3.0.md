# Unmarked unit undoes changes from 0.3.0

**Found** by a model testing 0.3.0 and its fixes, after an upgraded device had removed a unit's marker.

**Harm.** the 0.3.0 device's deletion is undone, its `rm -r` can fail halfway, and its edit moves to a conflict copy with only that file. No bytes were lost. It is new with 1b5be3e0, and less bad than the bugs that it fixed.

**Cause.** an upgraded device keeps a directory a unit after its marker goes. 0.3.0 takes it for plain and writes no stamp, so `guard` finds the change late. Nothing in it tells it from one that was made apart.

**Tried.** Letting plain changes into a unit that has no marker passes the script. But one that was made apart then merges into the maker's side: `TestAPlainChangeStaysOutOfAUnitThatHasLostItsMarker` failed 4 of 4 schedules. That is worse, so it was not kept.

**How often.** in each of 4 tries, if the upgraded device made the unit and removed the marker. Not if 0.3.0 removed it.

**Fix.** A plain change is late only if its author may have lacked the founding. The device that removed the marker lists, in a note of the basis, each member that has reported the founding and whose earlier work it has all seen. Nothing of theirs is late from then on.

| Also weighed | Against |
|---|---|
| Strike the basis once all members have had it | One laptop in a drawer would keep the bug, and a device that joins needs the basis to know what to wait for. |
| Let each device judge by the reports that it has had | Devices would differ, and so would one device after a rebuild of its index. |
| Write that note for every unit | A version for each member at each founding, also where all are upgraded. |

The note has the stamp of a look, and at first did not follow its state. In an `rm -r` it overtook the marker's deletion, failed the seal, and had the deleted directory come back.
No simulation showed that, but a fuzzer on real processes did. `TestTheListOfClearedMembersFollowsTheStateThatItIsStampedWith` checks it.

**Left.** A change that 0.3.0 makes before the note is written still becomes a conflict copy, as when it reaches the other device along with the first report.

**Test.** `TestAPlainChangeIsLateOnlyIfItsAuthorMayHaveLackedTheUnit`. The script that found it passes beside a real 0.3.0.
