package mount

// marker returns the empty file that tells an indexer to leave the folder alone,
// since its index would hold names and words in the clear. The files are in the
// root for those who ask by name, and are neither listed nor synced.
func (b *browser) marker(parent *node, name string) *node {
	if parent.id != RootID || name != ".trackerignore" && name != ".metadata_never_index" {
		return nil
	}
	n := b.phantom(parent, name, false)
	n.mode, n.marker = 0o400, true
	n.file = &openFile{node: n, handles: 1}
	return n
}
