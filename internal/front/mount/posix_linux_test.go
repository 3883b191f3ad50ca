package mount_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/hanwen/go-fuse/v2/posixtest"
	"golang.org/x/sys/unix"
)

func TestPosix(t *testing.T) {
	a, b := serialPair(t) // FdLeak counts the whole process's descriptors
	unsupported := map[string]string{
		"FcntlFlockLocksFile": "it expects a process to block itself, which POSIX forbids; see TestLocks",
	}
	for name, test := range posixtest.All {
		t.Run(name, func(t *testing.T) {
			if why := unsupported[name]; why != "" {
				t.Skip(why)
			}
			must(t, os.Mkdir(a.path(name), 0o755))
			test(t, a.path(name))
		})
	}
	sync(a, b)
	expectSameTree(t, b.dir, a.dir, false)
}

func TestLocks(t *testing.T) {
	a, _ := serialPair(t) // another test's child would hold the locks for a moment
	first, second := a.open("f", os.O_CREATE|os.O_RDWR), a.open("f", os.O_RDWR)
	whole := &unix.Flock_t{Type: unix.F_WRLCK}
	lock := func(f *os.File, command int) (record, file error) {
		return unix.FcntlFlock(f.Fd(), command, whole), unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	}
	must(t, errors.Join(lock(first, unix.F_SETLK)))
	if record, file := lock(second, unix.F_OFD_SETLK); !errors.Is(record, unix.EAGAIN) || !errors.Is(file, unix.EAGAIN) {
		t.Errorf("locking a locked file gave %v and %v", record, file)
	}
	if err := unix.FcntlFlock(second.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}); !errors.Is(err, unix.EAGAIN) {
		t.Errorf("a read lock beside a write lock gave %v", err)
	}
	must(t, first.Close())
	must(t, errors.Join(lock(second, unix.F_OFD_SETLK)))
}

func TestFio(t *testing.T) {
	a, b := pair(t, "fio")
	a.sh(`fio --verify=crc32c --verify_fatal=1 --verify_state_save=0 --size=12m --randseed=1 \
		--name=sequential --rw=write --bs=100k \
		--name=random --rw=randwrite --bsrange=512-64k --fsync=200 \
		--name=direct --rw=randrw --bs=4k --direct=1 \
		--name=mapped --rw=randwrite --bs=4k --ioengine=mmap`)
	sync(a, b)
	expectSameTree(t, b.dir, a.dir, false)
}

func TestStressNG(t *testing.T) {
	a, b := pair(t, "stress-ng")
	var args []string
	for stressor := range strings.FieldsSeq(`access chmod copy-file dentry dir dirdeep dirmany fallocate fcntl filename
		flock fpunch fsize getdent hdd lockf rename seek symlink sync-file touch utime xattr`) {
		args = append(args, "--"+stressor, "1", "--"+stressor+"-ops", "20")
	}
	a.sh(`stress-ng --temp-path . --verify --timeout 5 --hdd-bytes 4m --fallocate-bytes 4m --copy-file-bytes 128m \
		--sync-file-bytes 4m --seek-size 4m --dir-dirs 64 --dentries 64 --dirdeep-inodes 100 "$@"`, args...)
	sync(a, b)
	expectSameTree(t, b.dir, a.dir, false)
}
