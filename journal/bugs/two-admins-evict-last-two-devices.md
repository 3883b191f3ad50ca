# Two admins evicted a circle's last two devices unwarned

**Symptom.** Found by the tester of known limits. Each read that one member would be left, and they confirmed 3 s apart.

**Cause.** The commands did not look again after the question.

**Fix.** `evict` and `offboard`, alone or from a list, look again, and sign nothing for a row that has a new warning. Who is online does not count, or a flickering link could put off an eviction for ever.

**Test.** `TestAnEvictionStopsAtAWarningThatCameAfterTheQuestion`.

**At the same moment.** We had written that two confirmations within one round trip need the keepers to agree. They need only overlap. Before it looks again, each admin tells the hubs which device it is about to evict, and is told those of the others, which count as going.
So at least one is warned, and both may be. The cost is one more round after a confirmation. `TestOfTwoAdminsWhoConfirmAtOnceOneIsWarned` shows it.

**Lists and the console** at first announced nothing. Now a list, an approval and the console's two forms do. A list makes one round for all its circles, since a round for each would wait 2 s a time beside a hung hub.
What is refused, or only becomes a request, is withdrawn, or it would stop other admins for a minute. The console pays one more round and one more look-up for each eviction.
`TestAdminsWhoConfirmListsAtOnceAreWarned`, `TestTheConsoleWarnsOfAnotherAdminWhoIsConfirming` and `TestAnEvictionThatOnlyBecomesARequestStandsInNobodysWay` show it.

**Left.** `--yes` and the API ask nothing, and announce nothing. Two terminals with one admin's key, and admins who reach no hub in common or only hubs of 0.3.0, do not hear of each other.
