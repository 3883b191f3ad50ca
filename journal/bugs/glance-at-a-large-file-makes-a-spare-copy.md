# A glance at a large file made a spare copy

Found by a model testing the rule that a partial read is no reading, which brought it in. Something read the start of another device's file of over 512 KiB, between a program's open and its read. That program's save then made a needless conflict copy.

**Cause.** The glance left pages in the kernel's cache, so the mount never saw the program read them.

**Fix.** A handle whose reads are followed uses the cache only if it is the file's one handle, and later ones then go round the cache.

**Not taken.** Crediting each page to every open handle would let an indexer's read excuse a save. Going round the cache always would cost a lone reader its read-ahead.

**Left.** Another program's mapping still fills the cache.

**Test.** `TestAnotherProgramsGlanceTakesNothingFromAReading`.
