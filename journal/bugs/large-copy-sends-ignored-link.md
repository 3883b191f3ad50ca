# A large copy sends an ignored file that it reaches through a link (open)

**Found by** the tester of the fixes to the mount. 0.2.0 has it too, and 67600eac missed it.

**Symptom.** `.env` is a link to `../production`. `cp -rL` reaches it after 32 MiB and before the rules, and the other device gets it.

**Cause.** `sources.habitsIn` finds a file's source by what the program has open, and that is the link's target. A target of the same name, or a link to a directory, gives it the rules of the wrong place.

**Tried.** be39d65f worked out the source from the program's last plain file or from the arguments of `cp`, and asked the rules beside any link on that path. Such a path can lead into the device's own mount, where [a kill left it unable to end](kill-during-linked-copy-wedges-device.md), so it is undone. A safe one would look from another process. It also missed [a link in a linked directory](large-copy-sends-link-in-linked-directory.md) and a script's first file, and took 6.6 s against 3.8 s for 2,000 files in a linked directory with 300 rules (one run).

**Wrong guess.** The rules last read for that directory would not do: the link may be its first file.

**Test.** `test/known/testdata/large-copy-sends-ignored-link.py`, expected to fail, and `script-sends-first-ignored-link.py` for a script.
