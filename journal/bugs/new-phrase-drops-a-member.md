# Changing the phrase on a device that had been off put a real member out of the circle

**Found by** the tester of membership.

**Cause.** A join is void beside a change of phrase, since a thief with the old phrase must not get a device in. `phrase` signed on whatever log it had.

**Fix.** The rule cannot change, or released devices would compute other members. So `phrase` first gathers the log from a hub or the members. If it has heard from
nobody it refuses, unless told `--yes` or confirmed at a terminal. If it has heard from some, it names the rest, and asks at a terminal.

Demanding every member was rejected: the phrase is changed in a hurry after a theft, and some device is nearly always off.

**What is left.** A device that joined through a member which has met nobody since is still held, once the user has gone on. It keeps its files when it joins again.

**Cost.** A script that changes the phrase with nobody in reach needs `--yes`. One test and the outside check did so on purpose, and now pass it.

**Test.** `TestAPhraseIsNotChangedAloneUnasked`.
