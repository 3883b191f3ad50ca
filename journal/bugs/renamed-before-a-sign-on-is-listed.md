# Someone who was renamed just after signing on got a second circle

**Symptom.** In a rush, a second server knew nothing of an account for up to ten minutes.

**Cause.** Notices were rationed, and only they carry the account.

**Fix.** A sign-on is [listed before it is answered](../enrolments-at-each-session.md), and the last look covers the account's other names.

**Test.** `TestSignOnKnowsAnAccountUnderANewName`, `TestRacingSignOnsUnderTwoNamesFoundOneCircleAtMost`.
