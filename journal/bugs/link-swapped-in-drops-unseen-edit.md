# Link swapped in drops unseen edit

Found by a model testing 0.3.0 and its fixes. After `rm -r site; ln -s v2 site`, `site/f` read as the old copy, and another device's synced edit was only in history. `mv v2 site` kept it.

**Cause.** What is owed below a path was claimed only when a directory was moved there, or a file was made under it.

**Fix.** Making or moving a symbolic link claims it too, for the directory that the link leads to (`claimThrough`). A directory that was moved aside, and is deleted last, finds its successor through links.

A link that leads out of the folder, or as yet to nothing, has nowhere to put the copy, and at first the deletion stood. Now the deleted directory comes back beside the link (`payBelow`).

**Test.** The three ways with a link in `TestASaveInTwoHalvesSparesTheEditAcrossARestart`, and `TestALinkThatLeadsOutOfTheFolderBringsBackAnUnreadDirectory`.
