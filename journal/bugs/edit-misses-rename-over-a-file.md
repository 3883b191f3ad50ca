# An edit misses a rename over an existing file (open)

**Symptom.** Found by the tester of the mount. While `draft` is open on A, B renames it over `final`. A's edit comes back as
`draft`.

**Cause.** Such a rename is a save of the target, so that editors keep a file's identity, and the source is struck.

**Fix.** None was tried. The version would have to say which file its bytes came from. Both texts stay in the folder.
