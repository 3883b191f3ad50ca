# A device that slept through a deletion brought a database back at its upgrade

**Found** by a model testing 0.3.0.

**Symptom.** Under 0.2.1 a database and its log were deleted while one device was off. Once all were upgraded, it was back.

**Cause.** The sleeper folded the two before it met anyone. The deletion named only the old versions.

**Fix.** An upgrade also cuts what any device would fold from a log that one run had deleted along with its database, before format 4. A later save of that log has a later place, and a database that is newer than its log is no carrier, so the sleeper's own work stays.

**Cost.** The upgrade reads each past version once more.

**Left.** It needs the deletion in some upgraded device's history. A unit that was renamed meanwhile [still has both names](../../test/known/testdata/sleeping-device-revives-old-names-at-upgrade.py).

**Test.** `TestADeviceThatSleptThroughADeletionFoldsNothingBack`.
