# Two changes of phrase made apart leave no phrase that works

**Found by** the tester who played what the journal admits.

**Cause.** Each change revokes the phrase that signed the other, so both are void. That is what keeps a thief with the phrase from winning a race against its owner.

**Done.** `phrase` [no longer signs alone unasked](new-phrase-drops-a-member.md), which refuses both steps of the script as it was written. Our copy passes `--yes`.
`status` says when no phrase works, and gives the way out: an admin's approval, or a new circle that keeps the files (`TestStatusSaysWhenNoPhraseWorks`).

**Fix.** No one phrase can work, since any of them may be a thief's. [All of them together set a new one](../phrase-in-a-process.md#rival-phrases-work-together) (`TestPhrasesThatRacedWorkTogether`).
