# A list offboarded nobody, and exited 0

**Symptom.** Found by the tester of hubs. With `user;roles` above `ann;staff,user`, or `Email,Role` above `ann@example.com,User`, the command said "0 rows".

**Cause.** The comma was tried on fifty rows before any other separator, any row could be the header, and no rows was a success.

**Fix.** The separator that gives the earliest header wins. A row with an address is no header, and one directly under a row as wide is refused, as is a list with no rows. See also [list-offboards-the-manager](list-offboards-the-manager.md).

**Test.** `TestAListIsReadInOneWayOrRefused`.
