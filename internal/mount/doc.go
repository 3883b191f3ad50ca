// Package mount shows the folder as a directory, through FUSE.
//
// An inode stands for one file's bytes as this machine's programs have left
// them. New bytes from anywhere else get a new inode, as if renamed into place.
// So the kernel may cache freely, a program never reads a mix of two versions,
// and a write replaces exactly the version that was opened.
//
// Writes collect in a content.Editor, and become a version on close and on
// fsync. Every other change becomes a version before its system call returns.
// docs/mount.md lists the differences from POSIX.
package mount
