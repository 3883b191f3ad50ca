# `put` sent ignored files after a `get` or an `export`

**Symptom.** `get` set aside an edited `.lockboxignore`, and the next `put` sent what only its new lines had covered. A `put` of an export sent the ignored files whose rule had gone, or was above the exported path.

**Cause.** In both, the reason for ignoring a file was in no rules file of the local tree.

**Fix.** `put` also applies what `get` has set aside of a rules file, or of the file that it links to, and a list that `export` writes when it is needed (`transfer/kept_rules.go`).

| Not taken, for exports | Why |
|---|---|
| A note in the ledger | An export is usually put on another home. |
| An extended attribute | A stick may not keep it, an editor drops it, and `cp -a` would carry it into synced files. |
| Adding to the exported `.lockboxignore` | That would sync the names of ignored files. |

**Left.** A part of an export, and a copy onto the mount, were [dealt with later](export-brought-back-sends-ignored-files.md). A file whose path is synced by then is put as that file.

**Not found.** A leak through a hard link had been suspected by reading. Twelve ways of moving and writing a linked, ignored file sent only the name that was moved to where no rule covers it.

**Tests.** `TestRulesThatGetHasSetAsideStillCoverWhatIsPut`, `TestPutOfAnExportSendsNothingThatWasIgnored`, `TestPutOfAPartOfAnExportHeedsItsList`.
