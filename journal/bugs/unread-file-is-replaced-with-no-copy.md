# Two excuses let an unread version be replaced, or kept inside its unit

**Symptom.** `mv one two` left the unread `two` only in history, if one process of another device had made both. A stale save in a marked unit left its conflict copy inside the unit, which no device had had so.

**Cause.** The first was an exception, made to spare a copy. In the second, only a version that had been deleted came back outside.

**Fix.** The exception is gone, and every such copy goes beside the unit. See [the rule](../stale-saves.md#one-rule).

That showed a spare copy which had been hiding in borg repositories: borg overwrites its `config.old` unread. That name is now borg's own.

**Tests.** `TestMovingOneOfADevicesFilesOverAnother`, `TestAStaleSaveInAUnitLeavesItsCopyOutside`, `TestACacheThatLacksAUnitsFileStillKeepsItBesideTheUnit`.
