# Two joined lists offboarded the managers

**Symptom.** Found by the tester of the fixes to hubs. Lists headed `user,manager` and `manager,user` were joined with `cat`. With a byte order mark before a quote, or no final newline, the second header was one bad row, and the managers below it were evicted.

**Cause.** Only rows that parsed, and had no address, were checked for being a header.

**Fix.** A mark at the start of a line is dropped. A line that does not parse or is too wide refuses the file if it has the headings, even run into another cell. So does a row with no address whose user is another column's heading, as under `manager,email`.

**Test.** Six more lists in `TestAListIsReadInOneWayOrRefused`.

**Cost.** A too wide row with a cell that ends in `user` now refuses the file, and not just that row.

**Left.** A header that runs into a row which lacks its last cells may be no wider than the rest. It cannot be told from a row whose role is `user`.
