//go:build windows || libfuse

package winfs

import (
	"github.com/winfsp/cgofuse/fuse"

	"lockbox/internal/front/mount"
)

func (a *adapter) Opendir(path string) (int, uint64) { return a.open(path, a.core.OpenDir) }

func (a *adapter) Releasedir(_ string, fh uint64) int { return a.release(fh, a.core.ReleaseDir) }

func (a *adapter) Fsyncdir(_ string, _ bool, fh uint64) int {
	_, call := a.handle(fh)
	return a.status(a.core.FsyncDir(call))
}

// Readdir gives a whole listing at once, which WinFsp keeps with the handle.
func (a *adapter) Readdir(_ string, fill func(string, *fuse.Stat_t, int64) bool, _ int64, fh uint64) int {
	h, call := a.handle(fh)
	names, entries, err := a.list(mount.ListCall{Call: call, Handle: h.id})
	if err != nil {
		return a.status(err)
	}
	locals, err := a.core.LocalNames(call, names[2:]...)
	for i, local := range append(names[:2], locals...) { // "." and ".." come first.
		var stat *fuse.Stat_t
		if entries[i].Node != 0 {
			stat = new(statOf(entries[i].Attr))
		}
		if !fill(local, stat, 0) {
			break
		}
	}
	return a.status(err)
}

func (a *adapter) list(call mount.ListCall) (names []string, entries []*mount.Entry, err error) {
	for had := -1; err == nil && had < len(names); {
		had = len(names)
		err = a.core.ReadDirPlus(call, func(e mount.DirEntry) *mount.Entry {
			names, entries, call.Offset = append(names, e.Name), append(entries, new(mount.Entry)), e.Next
			return entries[len(entries)-1]
		})
	}
	for _, e := range entries {
		if e.Node != 0 {
			a.nodes.keep(*e)
		}
	}
	return names, entries, err
}
