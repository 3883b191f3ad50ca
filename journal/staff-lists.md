# Staff lists that are safe to repeat

"Skip a device that is evicted already" looked like all that repeating a list needs. It is not. The lost `laptop` is evicted on Monday, its replacement
joins as `laptop` on Tuesday, and on Wednesday someone fixes one bad row and runs the file again. By name, that evicts the replacement.

Remembering which files have been run fails as soon as a row is edited or another admin runs it. The log already knows enough: a row is refused, with both
ids, if its name has ever belonged to an evicted device. A second real loss under the same name then costs one pasted id. The single command still prefers
the member, since a person is naming that device now.

The separator is whichever one yields a row with the wanted headings, which also skips titles without guessing. Text that is not UTF-8, or UTF-16 with its
mark, is refused row by row and not decoded by guesswork, as a wrong guess would enrol a misspelt person. Of 141 generated variants of three lists, two were
misread silently: the closing fence of a Markdown block became a user. A cell of nothing but such marks is now a bad row.
