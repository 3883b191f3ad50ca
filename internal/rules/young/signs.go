package young

import (
	"path"
	"slices"
	"strings"
)

// In a directory that has files, an ordinary save must not wait. So a file waits there only on a sign of a copy.

var (
	unpackers = strings.Fields("tar gtar bsdtar star pax cpio bsdcpio unzip bsdunzip unrar unar 7z 7za 7zr 7zz unsquashfs")
	fetchers  = append(strings.Fields("scp sftp sftp-server rclone restic borg ditto jar file-roller ark"), "Archive Utility")
	archives  = strings.Fields(".zip .tar .tgz .tbz2 .txz .gz .bz2 .xz .zst .7z .rar .cpio")
)

// fewFiles is the most that a program has open while it unpacks. An IDE keeps archives open among many more.
const fewFiles = 16

// Unpacks reports whether a command does nothing but unpack. It replaces a file by deleting it and making another.
func Unpacks(command string) bool { return slices.Contains(unpackers, command) }

// Fetches reports whether a command copies from a source that cannot be seen. If rsync makes a file
// anew, the temporary name says more: it tells a new file from an edit.
func Fetches(command string, anew bool) bool {
	return slices.Contains(fetchers, command) || !anew && (command == "rsync" || command == "openrsync")
}

// ReadsArchive reports whether a program that has some files open may be unpacking one.
func ReadsArchive(open []string) bool {
	return len(open) <= fewFiles && slices.ContainsFunc(open, func(name string) bool {
		return slices.Contains(archives, strings.ToLower(path.Ext(name)))
	})
}

// EndsWithCopy reports whether a command runs only for as long as it has something to copy.
func EndsWithCopy(command string) bool {
	return Unpacks(command) || slices.Contains([]string{"cp", "gcp", "mv", "gmv", "scp", "rsync", "openrsync", "ditto"}, command)
}
