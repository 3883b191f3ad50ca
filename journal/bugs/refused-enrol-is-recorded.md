# `admin enrol` recorded an enrolment that it then refused

**Symptom.** Found by a model reading the code. With an `--out` in a missing directory the command failed, and `admin enrolments` listed the user as open. An offboarded user would so count as having come back.

**Cause.** The enrolment was entered in the register before the file was made.

**Fix.** The file is opened first. With `--from`, the directory is tried first. A disk that fills in between still leaves a listed enrolment with no file, which is safer than a file that no list has.

**Test.** `TestNobodyIsEnrolledIfTheFileCannotBeMade`. Its half about `--from` runs only without root.
