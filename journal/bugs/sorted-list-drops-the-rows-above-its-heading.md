# A sorted list lost the rows above its heading

**Symptom.** Found by a model testing the hubs and the admin's tools of 0.3.0. A list of one column was sorted with its heading. `offboard --from` did only the rows after `user`, and exited 0.

**Cause.** Up to 50 lines above the headings were titles, unless the last was as wide as a header of several columns.

**Fix.** No row with a person in it is passed over: the file is refused if the lines directly above the headings have one in the users' column. [The decision](../people-in-lists.md) says what a person is.

**Test.** `TestNobodysRowIsPassedOverOrReadUnderOtherHeadings`.

**Cost.** A list in which nobody is known or has an address needs a blank line under its title.
