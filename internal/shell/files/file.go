package files

import (
	"io"

	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
)

// File reads one version, whose content stays on this device until Close. It is
// safe for concurrent use.
type File struct {
	Entry
	*content.Reader
	// Local says that all of the content was on this disk as it was opened.
	Local bool
	lease *replica.Lease
}

// Lend has a writer's lease keep the file's content.
func (f *File) Lend(to *replica.Lease) { to.Keep(&f.Entry) }

// Size is the number of bytes.
func (f *File) Size() int64 { return f.Content.Size }

// Body returns the content from its start, with holes that a writer can skip.
func (f *File) Body() io.Reader { return &runs{r: f.Reader} }

// Lease returns what keeps the content, for PutOptions.From. It is nil for a nil File.
func (f *File) Lease() *replica.Lease {
	if f == nil {
		return nil
	}
	return f.lease
}

// Close releases the content. No read may be running.
func (f *File) Close() error {
	defer f.lease.Release()
	f.lease.Interrupt() // What is being read ahead may be waiting for a peer.
	return f.Reader.Close()
}
