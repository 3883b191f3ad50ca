# A rename over an unread file landed at an ignored name

Found by a model using real programs. 0.3.0 did not do it. On a second device `svn update` succeeded, but put the new text in `f.ignored-here-…`. The next commit then took a colleague's lines out.
So did a hand-written `index.lock`, and any ignored temporary file that was moved over a synced one.

**Cause.** To keep an unread version as a copy, the mount gives the rename a base that no file has. The ignored side took any base that it did not know for an ignored file's, and kept the save there.

**Fix.** It knows that base for what it is. The mount still gives an ignored file's version if the name has had one here, since an editor of `.env` must not send it over a synced one that has come meanwhile.

**Tests.** `TestAnIgnoredFileThatIsMovedOverAnUnreadOneTakesItsName`, `TestAnEditorOfAnIgnoredFileSendsNothingOverASyncedOne`.
