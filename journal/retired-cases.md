# Retired cases

A script accepts the right outcomes that its author thought of. Format 4's changes of model make some of those outcomes wrong, such as a hard link or a `-wal` on another device.
Each script or test below was replaced by one that is as strict about the user's data. "Read" says that a model which did not write the change has compared the two.

| Retired | What it expected, and why that is now wrong | Replaced by | Read |
|---|---|---|---|
