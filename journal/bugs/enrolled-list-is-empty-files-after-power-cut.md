# A list's enrolments were empty after a power cut

**Found by** a model testing 0.3.0 under power cuts.

**Symptom.** `admin enrol --from` said "enrolled". After a power cut the files had no bytes.

**Cause.** It synced the directory, and none of the files.

**Fix.** Each is written as a single enrolment is. It costs two fsyncs for each person: 20,000 took 6.3 s where they took 1.2 s, in one run on a busy machine.

**Test.** `TestAPowerCutEmptiesNoEnrolmentOfAList`.
