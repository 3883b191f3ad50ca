# A user whom 0.1.0 had enrolled was taken for a title

**Found by** a model testing the check for titles in lists. 0.4.0 took such a list.

**How it showed.** `offboard --from` refused a right list of logins, in which one person had a device and no listed enrolment. Below a title, such a person was offboarded. So was anyone below a title that had an address in another column.

**Cause.** A person was an address, or a name in the register. And a person in any cell excused a row.

**Fix.** A list with a title or an unknown login is read again, with the names of all the hubs' circles. A person in another column excuses a row only if no blank row is beside it.

**Cost.** Such a list takes a census of the fleet, as `admin devices` does.

**Test.** `TestSomeoneWhoseEnrolmentIsNotListedIsAPersonInAList`, `TestNobodysRowIsPassedOverOrReadUnderOtherHeadings`.
