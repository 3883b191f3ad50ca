package mount

import (
	"errors"
	"syscall"
	"time"
)

// RootID is the root's node and its inode number.
const RootID = 1

// The bits of access(2).
const (
	mayRun = 1 << iota
	mayWrite
	mayRead
)

const accessMode = syscall.O_RDONLY | syscall.O_WRONLY | syscall.O_RDWR

// ErrNoAttr says that a file lacks an extended attribute. Systems differ on its number.
var ErrNoAttr = errors.New("no such attribute")

// A Call says what a request is about, and who makes it. Only Node is required.
type Call struct {
	// Node is the file, or the directory if the request has a name.
	Node uint64
	// Pid is the caller's thread, or zero if that is not known.
	Pid uint32
	// Superuser callers are not bound by modes.
	Superuser bool
	// ForCache says that a read is the kernel's own, for a mapping or ahead of its caller.
	ForCache bool
	// Unique names the request to Host.AnswerEarly.
	Unique uint64
	// Interrupted is closed when the caller gets a signal.
	Interrupted <-chan struct{}
}

// An OpenCall opens or creates a file.
type OpenCall struct {
	Call
	Flags uint32 // those of os.OpenFile
	Mode  uint32 // of a new file
}

// A MakeCall makes a directory or an empty file.
type MakeCall struct {
	Call
	Mode uint32
}

// A LinkCall gives the node Source another name.
type LinkCall struct {
	Call
	Source uint64
}

// A RenameCall moves an entry to the node NewDir.
type RenameCall struct {
	Call
	NewDir    uint64
	NoReplace bool
}

// An AttrCall sets the attributes that are not nil.
type AttrCall struct {
	Call
	Handle uint64 // zero if the file is given by its name
	Mode   *uint32
	Size   *int64
	MTime  *time.Time
}

// An XattrCall sets an extended attribute.
type XattrCall struct {
	Call
	MustBeNew, MustExist bool
}

// A WriteCall writes Size bytes.
type WriteCall struct {
	Call
	Handle uint64
	Offset int64
	Size   int
	Mapped bool // they are pages of a mapping, so no program hears of a failure
	Sync   bool // the file was opened with O_DSYNC
}

// An AllocateCall is Linux's fallocate(2).
type AllocateCall struct {
	Call
	Handle         uint64
	Offset, Length int64
	Mode           uint32
}

// A CloseCall closes one descriptor of a handle.
type CloseCall struct {
	Call
	Handle uint64
}

// A ListCall reads an open directory.
type ListCall struct {
	Call
	Handle uint64
	Offset uint64 // zero, or an entry's Next
}

// Attr is what stat(2) says of a node.
type Attr struct {
	// Cache says that these may be kept until the Conn is told to drop them.
	Cache bool
	// Copying says that a copier is writing it, which gains by the largest writes.
	Copying bool

	Ino          uint64
	Mode         uint32 // with the type
	Links        uint32
	Size         int64
	MTime, CTime int64 // in nanoseconds since 1970
}

// An Entry is a reference to a node, which lasts until it is given to Forget.
type Entry struct {
	Node uint64
	Attr
	// CacheName is Cache for the name.
	CacheName bool
}

// A DirEntry is one line of a listing.
type DirEntry struct {
	Name string
	Ino  uint64
	Mode uint32 // only the type
	Next uint64 // the offset of what follows
}

// Opened is an open file or directory, which lasts until it is released.
type Opened struct {
	Handle    uint64
	KeepCache bool // the pages cached from earlier opens may be used
	Direct    bool // reads and writes are to bypass the cache
	NoFlush   bool // a close need not be reported
}

// Created is a new file, which is open.
type Created struct {
	Entry
	Opened
}
