# A lost rename was never waived, and two devices showed different folders for good

**Found by** a sweep of the simulator: seed 960022412 on e6d5f71, the one failure in 30,000.

**Symptom.** A device saved, renamed and deleted files offline, lost its content, and went on saving. Once it met the other member, that one never showed
any of the later saves, though it held their content.

**Cause.** The author waives each of its lost saves, so that what follows need not wait. A rename of lost bytes is left undecided while its file has a pending edit,
whose fate it will share, unless that edit itself waits for the rename. `firm.Behind` answers that, and it followed only needs and replacements. But a version with no
content passes only together with what replaces it, so it also waits for whatever its replacer waits for. Here the edit needed a bare header, whose third successor needed the rename.
The rename waited for the edit, and the edit for the rename.

**Wrong guess.** The other device listed eleven versions as `missing`, so I first read the code that gives up missing envelopes. Those were only the bare headers
that waited behind the rename. The author's own dump had the clue: two versions were waiting, and neither waived nor wanted.

**Fix.** `Behind` also takes a version with no content once all its replacers are behind.

**Test.** `TestBehindAgreesWithTheRule` compares it with the rule as stated, on random graphs. `Behind` had been a second, partial statement of that rule, with no test against the first.

**Cost.** None measured. It runs only while a save is lost.
