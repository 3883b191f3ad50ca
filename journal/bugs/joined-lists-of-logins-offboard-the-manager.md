# Two joined lists of logins offboarded the manager

**Symptom.** Found by a model testing the hubs and the admin's tools of 0.3.0. Below `user,manager` came a second list, headed `line manager,login`. That line was one bad row, and the manager under it was offboarded.

**Cause.** The check for a second header knew people only by their addresses.

**Fix.** It also knows every enrolled name, and no longer needs the second header to be as wide as the first. [The decision](../people-in-lists.md).

**Test.** `TestNobodysRowIsPassedOverOrReadUnderOtherHeadings`.
