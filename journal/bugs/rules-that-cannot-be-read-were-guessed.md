# Rules that could not be read were taken for all, or for none

**Found by** the outside check (seed 8418) and a model testing 0.4.0.

**Symptom.** While a device's copy of `.lockboxignore` was damaged, each new file was ignored for good, and went with the laptop. A rescued machine with no folder yet sent a `.env` that the folder's rules cover.

**Cause.** `mayArrive` listed the failures that mean "not yet", and left out damage. `knowsRules` was true of any device with no peer.

**Fix.** `mayArrive` is gone: every failure to read shared rules means "not yet", and new files are refused with `EAGAIN`. A rescued machine withholds its new files until it has the folder, or its user says to go on empty.

**Cost.** A lone device whose rules are damaged takes no new file until they are saved again or deleted. `status` names them.

**Test.** `TestNoFileIsIgnoredForGoodWhileTheRulesAreDamaged`, `TestAMachineWithNoFolderSendsNothingThatTheFoldersRulesCover`.
