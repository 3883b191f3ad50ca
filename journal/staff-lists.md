# Staff lists that are safe to repeat

"Skip a device that is evicted already" looked like all that repeating a list needs. It is not. The lost `laptop` is evicted on Monday, its replacement
joins as `laptop` on Tuesday, and on Wednesday someone fixes one bad row and runs the file again. By name, that evicts the replacement.

Remembering which files have been run fails as soon as a row is edited or another admin runs it. The log already knows enough: a row is refused, with both
ids, if its name has ever belonged to an evicted device. A second real loss under the same name then costs one pasted id. The single command at first preferred
the member, on the guess that a person is naming that device now. People repeat commands too, so it now refuses as the list does.

The separator is whichever one yields a row with the wanted headings, which also skips titles without guessing. Text that is not UTF-8, or UTF-16 with its
mark, is refused row by row and not decoded by guesswork, as a wrong guess would enrol a misspelt person. Of 141 generated variants of three lists, two were
misread silently: the closing fence of a Markdown block became a user. A cell of nothing but such marks is now a bad row.

A valid name is not yet a person. `Total`, `Err:502` and `Ann Lee <ann@example.com>` were all enrolled. A list of bad words would miss the next one, and
requiring addresses would refuse organisations that use logins. So the list sets its own rule: if half its rows are addresses, the rest are named. Words
are matched only for lists of logins, where nothing else tells a total from a person.

The limit of 64 MiB on a file bounded nothing, because the cost is per cell and per row: 16 MiB of commas took 1.7 GB. A row now has 256 KiB and a file
200,000 rows, and the same file is refused in 0.3 s and 160 MB, of which unlocking the home takes about 100. An audit report had the same fault in both its forms.
