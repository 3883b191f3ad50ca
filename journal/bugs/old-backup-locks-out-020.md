# A started backup locked out a laptop of 0.2.0

**Found by** the tester of the operator's tools. It came with the fix of [started-backup-seals-the-real-home](started-backup-seals-the-real-home.md), which lets an old backup open and deposit.

**Cause.** The hub offered the displaced piece in a second answer, which 0.2.0 never asks for.

**Fix.** A hub that has displaced pieces gives such a home none at first. The home then sends its ticket and asks again, and gets the piece of that generation. Serving the latest generation would have been a guess, since a copy may renew.

**Test.** `TestAHomeOfVersion2IsGivenItsDisplacedPiece`.

**Cost.** A home of 0.2.0 that has renewed its keys under new hubs takes a round more to unlock, about 0.5 s. With an allowance it uses that instead.
