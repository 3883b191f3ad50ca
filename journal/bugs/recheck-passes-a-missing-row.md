# A list's row was carried out though its second look had failed

**Found by** the tester of the fixes to hubs, by reading, and confirmed by a test.

**Cause.** After the admin confirms a list of evictions, each row is planned again, and only new warnings stopped it. A row that could not be planned has none. That look also waits only for the quickest hubs, which may lack the circle.

**Fix.** If the quick look fails, every hub is asked. A row that still fails is a bad one.

**Test.** `TestAListsRowThatCannotBeCheckedAgainIsNotCarriedOut`.
