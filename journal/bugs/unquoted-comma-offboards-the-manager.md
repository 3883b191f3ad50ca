# A list with an unquoted comma offboarded the manager

**Found by** a model testing 0.4.0, with an export from the sqlite3 shell.

**Symptom.** The name `Doe, John` moved his row one cell to the right, so the manager stood under `user`, and was offboarded with exit 0.

**Cause.** A row that was too wide passed if its extra cells were empty.

**Fix.** Such a row is bad if reading it further right gives a person, or gives any text while other rows fit. In a file that leaves out empty cells, a row is bad if its second person stands after the user and another row's stands before. Asking only whether the last headed cell is empty too would miss a list with two empty columns.

A like case: the people under a second title, such as "Staying on", were offboarded with the rest. That file is now refused.

**Left.** If every row has moved alike, and no true user is known or has an address, the file looks like one whose rows end in a separator.

**Tests.** `TestAnUnquotedSeparatorShiftsNobodyIntoTheUsers`, `TestNobodysRowIsPassedOverOrReadUnderOtherHeadings` and `FuzzAnUnquotedNameNeverGivesTheManager`.
