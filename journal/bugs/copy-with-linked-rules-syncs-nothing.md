# A large copy with linked rules stays ignored

**Found by** the tester of the undone fixes for copies. 0.2.0 has it too.

**Symptom.** A project has `ln -s .gitignore .lockboxignore`. `cp -a` brings the link, over 32 MiB, and then `.gitignore`. Files that no rule covers stay ignored. `sync --wait all` succeeds, and `status` names them.

**Cause.** Likely, from the code: the hold ends at 32 MiB while the link leads to nothing, and every new file under such rules is ignored.

**Open.** It was found just before the release, and no fix has been tried. Sending those files would leak what the rules are about to cover, so they must stay held until the target comes.

**Script.** `test/known/testdata/copy-with-linked-rules-syncs-nothing.py`.
