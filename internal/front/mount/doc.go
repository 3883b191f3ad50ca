// Package mount shows the folder as a directory. It has the nodes, the open files and the
// saving, for any system. A Driver, such as package fusefs, passes it the requests of a kernel.
//
// An inode stands for one file's bytes as this machine's programs have left
// them. New bytes from anywhere else get a new inode, as if renamed into place.
// So the kernel may cache freely, a program never reads a mix of two versions,
// and a write replaces exactly the version that was opened. All of a file's names
// lead to one inode, which follows it when it moves.
//
// Writes collect in a content.Editor, and become a version on close and on
// fsync. Every other change becomes a version before its system call returns.
// A database is saved with its log folded in: see database.go.
// docs/mount.md lists the differences from POSIX.
//
// The table holds the inodes. Every other part shares it, and its lock:
//
//	browser     finds and lists names
//	namer       makes, moves and removes them
//	attributes  modes, times, sizes and extended attributes
//	opener      opens, syncs and closes files
//	fileIO      reads, and writes through the changer
//	saver       makes a version of an open file, or of half a rewrite beside it
//	seen        which version each process has read
//	sources     the rules of a tree that is being copied in
//	keeper      saves what stays open, or puts it in drafts
//	drafter     writes those, which the device's next start saves
//	budget      bounds the memory of the open files
//	dirTimes    keeps directories' times across runs
//	notifier    tells the kernel of changes made elsewhere
//	inotifier   tells the programs that watch for them
package mount
