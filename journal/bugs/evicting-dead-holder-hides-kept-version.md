# Evicting a dead holder hid the version that was kept

**Found by** the tester of the fixes to joining again.

**Symptom.** The desktop died while it sent an edit. The laptop read the file at its last whole version until the desktop was evicted. Then `cat` and `export` failed on it.

**Cause.** An earlier version stood in only while some member might have the new one, and no member was left.

**Fix.** A removed author may have it too, and may join again. A file that its members have themselves lost still reads as lost. In both cases `status` and `sync` say that no member has the new version.

**Test.** `TestLastWholeVersionStandsInOnceTheHoldersAreEvicted`.
