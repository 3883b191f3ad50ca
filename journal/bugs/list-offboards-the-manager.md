# A pasted list offboarded the managers

**Symptom.** Found by the tester of hubs. Two lists were pasted together with their columns in different orders, or a title had the word `User`. The managers were evicted.

**Cause.** The first row with the word was the header, whatever came later.

**Fix.** A later row that has the headings must equal the header, or the file is refused whole. Switching columns at that row would suit the pasted list, but `ann,User` under `user,role` looks just the same. A row with an address in it is never a header, which keeps most such lists readable.

**Test.** `TestAListIsReadInOneWayOrRefused`.

**Cost.** A list of bare names with a cell `User` in another column is refused, with its line.
