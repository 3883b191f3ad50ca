//go:build !linux && !darwin

package mount

// Here the mount sees no process, so nothing asks about one.

func argumentsOf(uint32) []string                   { return nil }
func findLife(id uint32) life                       { return life(id) }
func hasExited(uint32) bool                         { return true }
func pathsOpenIn(uint32) []string                   { return nil }
func cachedInode(string) (device, ino uint64)       { return 0, 0 }
func mapsForWriting(uint32, uint64) bool            { return false }
func isFull(string) bool                            { return false }
func isLockedForWriting(uint32, uint64, int64) bool { return false }
func anyProcessIn(string) bool                      { return false }

func (*lockHolder) findReader(uint32, uint64, int64) bool { return false }
