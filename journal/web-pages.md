# The web pages: rendered on the server, behind a path

## The problem

Two pages must ship inside one binary, show names that an attacker chose, and give no other user of the
machine a way to read the folder or evict a device. The alternatives below were weighed on paper.

## Templates, and one script that only fetches

A page that builds itself from JSON would need a bundler, and a second place where names are escaped. With
`html/template` there is one, and it escapes by default. The script fetches the current address again and
swaps in the parts marked as live. The same few lines give the live status, an eviction's progress and the
search as you type.

The worry was that a whole page for each keystroke, by way of a hub, would be slow. It is not. With 40,000
people in a real hub, one search took 3.9 ms as the browser saw it, and the fleet's page 0.2 s
(`go test ./internal/web -run Many -people 40000 -v`, on loopback, on a busy 32-core EPYC). That fleet had
no evictions, so the fleet's page will be slower in real use; the script asks less often for a slow page.

## The token is in the path

The usual way is to trade a token for a cookie. But a cookie for 127.0.0.1 goes to every port there, so
another user's server would get it with any request that it could make the browser send. A path goes only
to us. The command does not open the browser either, since its arguments would show the token to everyone.

## Names stay out of addresses

The first links had `?path=…`. Browsers write addresses and titles to disk, and Lockbox promises that file
names never get there. So paths in links are encrypted under a key that lives as long as the process, and
titles are fixed. Paths are never put in hidden fields, where browsers rewrite newlines and invalid UTF-8.

## A stale page must not reassure

"Safe to close the lid", left on screen after the device has died, is a wrong answer. When a refresh fails,
the page is hidden until one succeeds.

The first script took every error status for that case. So with the hubs down the console said "Lockbox is not
answering" and hid the very list that showed why, and with the hubs frozen it showed old figures for twenty seconds.
Now any page that the server draws is an answer, an error page included, and takes the old one's place until a better
comes. Lateness is a timer of its own, which needs no request to end.

The first script also replaced whole regions and looked for the focused link by its address. On Fleet one person is
listed twice, so the focus jumped to the first and the page scrolled. The script now changes only the nodes that differ,
matching rows by id. Libraries such as idiomorph do this, but would need a bundler or a copy in the repository, to
replace some forty lines.

## A form acts on what it showed

Use found four ways to lose an edit, and each needed its own guard:

| What happened | Guard |
|---|---|
| The file changed elsewhere after the page was drawn. | The form's address holds a hash of what was shown, and the server compares it with what is there. The device checks the version again in the same step as the change. |
| A double click sent the form twice, and the second "Bring it back" went one version further. | The hash alone would refuse the second, but the browser shows only that answer, and the user would be told that nothing was done. So each form has a random word, and a repeat gets the first one's outcome. |
| The next page loaded between the two clicks, and the second hit another row. | The server cannot tell, since that form is fresh and valid. The script ignores a click on a button if it is the second of a pair. Without scripts this case remains. |
| Another admin evicted the other device first. | The hash covers who would remain. Two admins who confirm within one round trip both succeed, as hubs have no consensus. |

An eviction that is confirmed while no hub answers could be signed on the log that the preview saw, and delivered
later. It is refused instead, in plain words: delivery would depend on the console staying open, and its warnings on a
log of unknown age.
