# Moving one of a device's files over another dropped that

Found by a model reading the rule for stale saves. After `mv draft final`, a `final` that the other device had made meanwhile was only in history.

**Cause.** Such a move was no save if one device had written both files. That was for an earlier case, in which a program has `draft` open on one device while the other moves it over an unread `final`, and one file must be left.

**Fix.** It is no save only if one process made both.

**Left.** That much cannot be told from the earlier case: the mover's device gets the same versions and the same call, and knows nothing of a file that is open elsewhere.

**Test.** `TestMovingOneOfADevicesFilesOverAnother`.

**Since then** the exception has gone, and [every such move keeps a copy](unread-file-is-replaced-with-no-copy.md).
