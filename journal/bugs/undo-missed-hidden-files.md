# Undo missed files that a thief had hidden

**Symptom.** Found by reading. Files replaced by a forged version were gone from the folder, `restore --device`
reported nothing, and history would have dropped them after 30 days.

**Cause.** Undo walked back from the thief's heads. A version that replaces itself, or stands at a replaced place,
leaves none; nor does a ransom note that the owner has deleted. A back-dated version with a reused sequence number
was also spared.

**What let it in.** Undo was tested against a thief who used the ordinary operations.

**Fix and test.** Undo also looks at everything that the device's replaced versions replaced, and spares an
out-of-order version only if it replaces nothing. `TestUndoFindsWhatAThiefHid` and
`TestUndoSeesThroughReusedNumbers` hold it.
