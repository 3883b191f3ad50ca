# A metered device denied that new files existed

**Found by** a model testing the core of 0.3.0.

**Symptom.** With its only peer online, a metered laptop said "no such file" for a new file in a working tree, three of the four files of a `cp -r`, and a rename that followed an edit.

**Cause.** A change that must keep its order has no placeholder, and shows only once it and all that it follows are here, or on two members. On a metered link only opening a listed file fetched anything.

**Fix.** No name is denied while a change that gives it can be fetched. A lookup that misses finds those changes in `folder.Unshown`, demands what they follow, and waits while that makes progress.

`get DIR` at first gave only what was listed, one file of four, and succeeded. It now demands all that is to enter that directory (`TestAMeteredDeviceGetsAllOfADirectory`).

**Left.** A listing still leaves such names out. These were weighed, and not built:

| Option | Why not |
|---|---|
| Fetch all that hides a name, at once | A `cp -r` of any size would cross the metered link unasked. |
| Fetch it at a listing | A file manager would do the same, and a listing is promised to wait for no content. |
| A placeholder for every new file | It shows a unit in a state that nobody had, and cannot show a rename. |

**Cost.** A missed lookup on a metered link can fetch all that the same program saved before that name.

**Test.** `TestAMeteredDeviceFetchesANameThatItDoesNotList`.
