# A second list under other headings offboarded a manager

**Found by** the tester of the operator's tools. Below `user,manager` came a list headed `line manager,email`. That line was one bad row, and the manager under it was offboarded.

**Cause.** A second header was known only by the first one's cells.

**Fix.** Among addresses, a row that fills the columns with none refuses the file if it has a word of the header, or the next row has an address in another column. Refusing every such row would have
refused lists in which some users have plain names.

**Test.** `TestAListIsReadInOneWayOrRefused`.

**Left.** In a list with no addresses, headings in other words look like any row.
