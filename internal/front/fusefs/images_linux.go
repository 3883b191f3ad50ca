package fusefs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// imageLimit bounds the wait for one file system. A lock must not hang on it.
const imageLimit = time.Minute

// syncImages has each file system that is mounted from a disk image under dir write out
// what it holds. Until then the image lacks files that their programs have long closed.
func syncImages(command []string, dir string) error {
	for _, point := range mountPointsOf(devicesBackedIn(dir)) {
		h, err := startHelper(command) // This process must never wait for its own mount.
		if err != nil {
			return err
		}
		done := make(chan bool, 1)
		go func() {
			defer h.Kill()
			synced, _ := h.ask(step{SyncFS: point})
			done <- synced
		}()
		select {
		case synced := <-done:
			if synced {
				continue
			}
		case <-time.After(imageLimit):
		}
		return fmt.Errorf("the disk image that is mounted on %s cannot be written out: unmount it", point)
	}
	return nil
}

// syncFS is the helper's part.
func syncFS(dir string) error {
	fd, err := unix.Open(dir, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		unix.Sync() // which needs no right to enter it
		return nil
	}
	return errors.Join(unix.Syncfs(fd), unix.Close(fd))
}

// devicesBackedIn returns the numbers of the loop devices whose files are under dir,
// and of all that rest on those, such as partitions and encrypted volumes.
func devicesBackedIn(dir string) map[string]bool {
	devices := map[string]bool{}
	var add func(device string)
	add = func(device string) {
		number, err := os.ReadFile(device + "/dev")
		if err != nil {
			return
		}
		devices[strings.TrimSpace(string(number))] = true
		for _, pattern := range []string{"/holders/*", "/loop*p*"} {
			above, _ := filepath.Glob(device + pattern) // The patterns are valid.
			for _, next := range above {
				add(next)
			}
		}
	}
	loops, _ := filepath.Glob("/sys/block/loop*") // as above
	for _, loop := range loops {
		if file, err := os.ReadFile(loop + "/loop/backing_file"); err == nil && strings.HasPrefix(string(file), dir+"/") {
			add(loop)
		}
	}
	return devices
}

var unescape = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

func mountPointsOf(devices map[string]bool) (points []string) {
	if len(devices) == 0 {
		return nil
	}
	table, _ := os.ReadFile("/proc/self/mounts") // Without it, none is known.
	for line := range strings.Lines(string(table)) {
		fields := strings.Split(line, " ")
		var source unix.Stat_t
		if len(fields) < 2 || !strings.HasPrefix(fields[0], "/dev/") || unix.Stat(fields[0], &source) != nil {
			continue
		}
		if devices[fmt.Sprint(unix.Major(source.Rdev), ":", unix.Minor(source.Rdev))] {
			points = append(points, unescape.Replace(fields[1]))
		}
	}
	return points
}
