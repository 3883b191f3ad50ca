# Unmarked unit undoes changes from 0.3.0

**Open.** Found by a model testing 0.3.0 and its fixes. Upgrade every device before you remove a unit's marker, or a 0.3.0 device's next edit there becomes a conflict copy, and its next deletion is undone.

**Harm.** the 0.3.0 device's deletion is undone, its `rm -r` can fail halfway, and its edit moves to a conflict copy with only that file. No bytes were lost. It is new with 1b5be3e0, and less bad than the bugs that it fixed.

**Cause.** an upgraded device keeps a directory a unit after its marker goes. 0.3.0 takes it for plain and writes no stamp, so `guard` finds the change late. Nothing in it tells it from one that was made apart.

**Tried.** Letting plain changes into a unit that has no marker passes the script. But one that was made apart then merges into the maker's side: `TestAPlainChangeStaysOutOfAUnitThatHasLostItsMarker` failed 4 of 4 schedules. That is worse, so it was not kept.

**How often.** in each of 4 tries, if the upgraded device made the unit and removed the marker. Not if 0.3.0 removed it.

**Test.** [Its script](../../test/known/testdata/unmarked-unit-undoes-changes-from-0.3.0.py) is expected to fail.
