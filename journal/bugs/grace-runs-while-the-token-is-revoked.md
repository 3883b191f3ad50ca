# The grace ran on while the directory's token was revoked

Found by a model reading the code of 0.4.0.

**Symptom.** Someone was offboarded though the directory had no way to take their suspension back.

**Cause.** The stopwatch knew of the key, the hubs and the disk, but not of tokens.

**Fix.** It stands still while no `scim` token is valid, and the log says so.

**Cost.** Whoever stops following a directory must offboard its last leavers by hand.

**Left.** The server cannot tell that a directory has not been given a new token, or distrusts its certificate. The grace runs then.

**Test.** `TestTheGraceStandsStillWhileTheDirectoryHasNoToken`.
