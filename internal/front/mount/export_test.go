package mount

const KeepAfter = keepAfter
