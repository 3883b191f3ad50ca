# A hub that curl could reach was not reached in time

**Found by** a model testing 0.4.0.

**Symptom.** A device woke, its network came a second later, and it served an old file. With two silent addresses first in the hub's name, it never reached the hub.

**Cause.** Each name server was asked once in five seconds. Go's dialler gives an address two seconds, and a dial had three. UDP kept one address of each family. A depot's dial that had begun before the network came could fail after a hub had answered, and that counted as "no depot".

**Fix.** Lookups are repeated every 400 ms until one is answered. All addresses are raced, by the helper that already raced QUIC and TCP. A dial that runs out of time after a hub has answered is made again.

**Cost.** Up to three small questions in 400 ms, while name servers are silent.

**Test.** `TestTheFirstResolverToAnswerWins`, `TestEveryAddressIsKeptAndTheFamiliesTakeTurns`.
