# The first hub, emptied, took itself for the whole fleet

**Symptom.** Found by the tester of the operator's tools. An organisation grew from one hub to three. The first was emptied while the others were down. It listed the fleet, and an audit was signed, with users missing.

**Cause.** Its configuration listed it alone, so it was whole at once, and stayed so when the real list came.

**Fix.** It stops being whole if a notice shows that hubs were added before it started. Doing so for every new list would stop listings between `hubs add` and the new hubs' start.

**Test.** `TestTheFirstHubDoesNotTakeItsFirstListForTheFleet`.

**Left.** It compares the admin's clock with the hub's, and hubs that 0.1.0 added have no notice.
