# A glance through a mapping counts as a reading

**Open.** Found by a model testing the fixes to stale saves. Release 0.3.0 has it too. No fix has been tried.

**Symptom.** A program maps another device's small file, touches one byte, and saves over it. No conflict copy is kept.

**Cause (read).** The kernel reads all of it, and `/proc/PID/io` does not count what a mapping gives the process.

**Test.** [Its script](../../test/known/testdata/mapped-glance-counts-as-a-reading.py) is expected to fail.
