# What a write answers when others do not

A write can be safe on this disk and still short of the level that was asked for. The command exits 3 then. The API
needed a status.

`202 Accepted` describes it best, and was rejected: most clients take any 2xx for success, and would count a file as
synced that has one copy. It is `504`, with a body that says what was saved. The server first waits for the asked level,
and only after that fails does it wait for its own disk ([`sync` once did not](bugs/sync-said-saved-early.md)), so that it never says "saved" early, and a slow local fsync
does not hold up a write that two peers already have.

With no timeout given, a command should not hang for 30 s on a laptop that is alone. But "nobody is connected" is also
true for a moment after either side starts, and `up` followed at once by `put` is what every script does. So the wait
ends after 1.5 s with nobody connected, or at its first look if the circle has no other member. `sync` gives members the
same moment before it begins, or it would find nobody online and report, truly and uselessly, that it has all they hold.

A `PUT` whose `If-Match` is out of date is not refused with `412`. The caller is an editor holding the only copy of an
edit, so the write goes through and both versions stay, as on the mount.
