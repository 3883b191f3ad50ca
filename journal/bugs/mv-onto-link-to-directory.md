# mv replaced a link to a directory

**Symptom.** Found by the tester of commands. A shell moves the file into the directory. `rm file/` and `put - file/` acted on the
file too.

**Cause.** No command followed a last link, and a last slash was cleaned away.

**Fix.** `mv` follows relative links to a directory of the folder, and those two refuse the slash.

**Test.** `TestCommandsTakeLinksAndSlashesAsAShellDoes`.

**Left.** A link with an absolute target was [fixed later](mv-replaces-absolute-link.md).
