// Package store keeps a device's ciphertext. It holds no keys.
//
//	store/chunks/N.pack        chunks, appended
//	store/chunks/table*        where each chunk lies; rebuilt from the packs
//	store/index-TENURE-2/N.seg a wrap table, then envelopes, appended
//	store/format-4             empty; its name is the format
//	store/reserve              space held back for a full disk
//	store/closed               left by a run that committed everything
//
// Chunks and envelopes are kept apart so that rewrapping replaces the small
// segments and never touches a file's body.
//
// Every file is a series of checksummed records, and is appended to only by
// the run that made it. Nothing is durable until Commit returns. A crash may
// tear or drop any later record, and reading skips what is broken and carries
// on, so one bad record costs only itself.
package store
