# A conflict copy that was saved over had no earlier version

It shares its cause and fix with [earlier-version-not-served](earlier-version-not-served.md).
