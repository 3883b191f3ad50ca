# A copy within the folder missed its linked rules

**Found by** the tester of the undone fixes for copies. 0.2.0 has it too.

**Symptom.** A project in the folder has `ln -s .gitignore .lockboxignore`. `cp -a p q` brings over 32 MiB before the rules, and `q/app/.env` is sent.

**Cause.** The rules at a source in the folder were read with `Folder.Open`, which follows no link.

**Fix.** That for [rules behind a link](rules-through-link-in-folder-send-ignored.md).

**Test.** `TestRulesAtASourceAreFoundThroughLinksAndBindMounts`.
