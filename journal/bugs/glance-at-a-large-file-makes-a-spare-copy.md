# A glance at a large file makes a spare copy

**Open.** Found by a model testing the rule that a partial read is no reading, which brought it in. Something reads the start of another device's edited file of over 512 KiB, between a program's open and its read. That program's save then makes a needless conflict copy.

**Cause,** by reading. The glance leaves pages in the kernel's cache, so the mount never sees the program read them.

The rule stays, since without it an edit was dropped.

**Test.** [Its script](../../test/known/testdata/glance-at-a-large-file-makes-a-spare-copy.py) is expected to fail.
