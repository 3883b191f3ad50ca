# Errors changed names that are not UTF-8

**Symptom.** An error about such a file showed replacement characters in place of its bytes.

**Cause.** The device's errors travel as JSON strings, and the encoder replaces invalid bytes. Listings had a field for
the exact bytes; errors had not been thought of as holding names.

**Fix.** The device spells such bytes out as escapes before it encodes an error.

**Held by.** `TestOddNamesSyncUnchangedAndStayText` in `test/e2e`.
