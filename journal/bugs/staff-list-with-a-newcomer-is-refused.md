# A staff list of logins was refused once it had a newcomer

**Symptom.** Found by a model testing the fix for [joined lists](joined-lists-of-logins-offboard-the-manager.md), before its release. `enrol --from` took a list of logins once. With a new hire added, it refused the whole file, and said to remove her line.

**Cause.** A row with no enrolled name, between rows that have one, was taken for the headings of a second list. In a list to enrol, that is just what a newcomer looks like.

**Fix.** `enrol` draws that conclusion only in a list of addresses, as 0.3.0 did. `evict` and `offboard` are unchanged.

**Test.** `TestAStaffListOfLoginsCanGainNewcomers`.
