# A device that slept through a deletion brought a database back at its upgrade

**Found** by a model testing 0.3.0.

**Symptom.** Under 0.2.1 a database and its log were deleted while one device was off. Once all were upgraded, it was back.

**Cause.** The sleeper folded the two before it met anyone. The deletion named only the old versions.

**Fix.** An upgrade also cuts what any device would fold from a log that one run had deleted along with its database, before format 4. A later save of that log has a later place, and a database that is newer than its log is no carrier, so the sleeper's own work stays.

**Cost.** The upgrade reads each past version once more.

**Left.** It needs the deletion in some upgraded device's history.

**A unit that was renamed meanwhile had both names,** since the sleeper's upgrade copied it under the old one. Any device now gives such a copy the last name of the directory that it was made from.
It is then a rival of the others' copy, and goes if the two are equal. To delete it at once, as after a deletion, would have needed proof that it has no work of its own. A copy that has been changed since the upgrade keeps its name.

**Tests.** `TestADeviceThatSleptThroughADeletionFoldsNothingBack` and `TestALateUpgradeBringsNoOldNameOfAUnitBack`.
