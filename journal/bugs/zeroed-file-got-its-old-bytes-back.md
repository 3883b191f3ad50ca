# A file that was zeroed in place got its old bytes back

Found by a model testing 0.4.0.

**Symptom.** A program cleared an image of 12 MiB, wrote a header and called `syncfs`. After a kill the file had the new header on the old body.

**Cause.** A long draft restarts from the store. Zeros are a hole, which has nothing stored, and that was taken for a draft that had never restarted.

**Fix.** A restarted draft always begins with its record, and has a flag of its own.

**Cost.** None.

**Tests.** `TestZerosThatAreWrittenInPlaceOutlastAKill`.
