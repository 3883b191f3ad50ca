# The attic went before the successors of its files had come

**Found by** the tester of circles.

**Symptom.** A laptop had the last synced version of a file. The desktop saved it again and purged its history. The laptop joined again, and the desktop died before the new content had come. No version could be read.

**Cause.** The attic was deleted once the headers were here, and the next collection freed its content.

**Fix.** The attic goes last. After the files that only it has are back, it is searched for those at risk: whole there, and in the circle either waiting or replaced by an edit that is not here.
While a member in reach is sending those, the attic stays, with a file `returned` so that a restart brings nothing back twice. The device answers as usual meanwhile.
When nothing more is coming, a version that is still at risk is written into its successor's history, where package `fallback` keeps it as the last whole one. That is the state of a device that was merely off.

A read error also made a file look absent, and the attic then went without it. It now stays (`TestAtticStaysIfItsContentCannotBeLookedAt`).

**Not taken.** Keeping the attic for as long as a holder might come would stop all collection, and keep the old keys, while a member is on holiday.

**Cost.** No space is freed, and the old keys stay, until that download ends. If it is cut off, a version that the circle had purged is back in history.

**Test.** `TestAtticStaysUntilTheSuccessorOfItsFileIsHere`.
