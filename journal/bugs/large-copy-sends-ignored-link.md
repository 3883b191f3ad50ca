# A large copy sends an ignored file that it reaches through a link

**Found by** the tester of the fixes to the mount. 0.2.0 has it too, and 67600eac missed it.

**Symptom.** `.env` is a link to `../production`. `cp -rL` reaches it after 32 MiB and before the rules, and the other device gets it.

**Cause.** `sources.habitsIn` found a file's source by what the program has open, and that is the link's target. A target of the same name, or a link to a directory, gave it the rules of the wrong place.

**Fix.** `mount/origins.go` works out where the source must be, from the program's last plain file or from the arguments of `cp`. If there is a link on that path, the rules beside the link are asked too. They only hold a file, so a wrong guess costs a delay.

**Wrong guess.** The rules last read for that directory would not do: the link may be its first file.

**Test.** `TestLargeCopySendsNoLinkThatItsRulesCover`.

**Cost.** An `lstat` or a few for a file that does not come from where the last one did, and a reading of the rules for each link.

**Left.** A script's source is unknown until it has copied a plain file, since all that it has open is the link's target. `test/known/testdata/script-sends-first-ignored-link.py` shows it.
