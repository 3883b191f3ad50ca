# A program that saved when warned of a sleep was stopped first

**Symptom.** A stand-in for a password manager held a delay inhibitor, and wrote to the folder at the warning. It was stopped, and saved only after the waking.

**Cause.** The mount stopped every caller from the warning on. Under the hub policy it was unmounted at once.

**Fix.** Both now wait while the user's other programs delay the sleep, for part of logind's time, and what those save is deposited.

**Tests.** `TestAProgramThatSavesAtTheWarningFinishes`, `TestAProgramThatNeverFinishesDoesNotKeepALaptopUnlocked`.
