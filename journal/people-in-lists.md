# Telling a row from a title

**Problem.** Three scripts showed a list being misread with exit 0 or with the wrong person gone: one sorted with its heading, two joined, and one with ditto marks. In each, a line was taken for something that it was not. The reader's only evidence that a line was somebody's row was an address, and many companies use logins.

| Option | Result |
|---|---|
| Refuse any text directly above the headings | Safe, but refuses `Leavers` above `user`, which the manual allows. |
| Refuse a row that shares a word with the header | Refuses `ann,power user`, and misses `chief,login`. |
| Refuse the file for any unknown user | One typo would stop a list of lost laptops. |
| Count as a person an address, or a name in the register | Chosen. It is a fact and no guess, and the existing checks needed only this wider test. |

The first three were judged on paper, against the cases in the reader's tests.

A typo beside a known manager is still one bad row, since that row has a person. With nobody known, as in a first `enrol` of logins, there is no evidence, so only there does the first option apply.

**Left.** A login that has never been enrolled, sorted above the heading with no known person beside it, still passes for a title if the rows below have people. For `offboard` and `evict` it could only have been a bad row. For `enrol` it is left out.
