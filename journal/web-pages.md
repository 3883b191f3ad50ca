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
the live parts are hidden until one succeeds.
