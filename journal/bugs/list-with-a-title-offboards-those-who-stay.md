# A list with a title between its rows offboarded those who stay

**Found by** a model testing the fixes after 0.4.0, which had no check.

**How it showed.** `offboard --from` took `Staying - do not remove`, `STAYING` or `People who are staying` for one bad row, and offboarded everyone below it.

**Cause.** A title was known by its looks: a colon, or a blank row above and a space.

**Fix.** That is turned round. A row with no address or known user stops the list if a person follows it, unless it has the shape of a row: every wanted cell, a second text, none beyond the headings, and no blank row beside it. A line with a misplaced quotation mark is judged too.

I first refused every row without a person. That stopped a list of lost laptops for one `bob,laptop`, which is promised to be only a bad row.

**Cost.** In a list of one column, a login that was never enrolled stops the list until it is corrected or removed. Nothing tells it from a title of one word. An unknown address does not.

**Left.** A title that fills the users' column and another, in a list of logins or of devices, with no blank row beside it, still passes for a bad row.

**Test.** `TestNobodysRowIsPassedOverOrReadUnderOtherHeadings`, `TestAnUnknownUsersDeviceIsOnlyABadRow`.
