package api

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/pipe"
)

// lockGap is the longest that a device which is locking may have no pipe. A new process
// starts meanwhile, which a virus scanner may hold up.
const lockGap = 2 * time.Minute

// Listen opens the API's pipe for a home that the caller has locked.
func Listen(home string) (l net.Listener, err error) {
	if err = disk.MakePrivate(home); err == nil {
		l, err = pipe.Listen(disk.Dir(home), SocketName)
	}
	if err != nil {
		return nil, fmt.Errorf("open the API's pipe: %w", err)
	}
	return l, nil
}

// Bequeath fails, since a pipe's listener cannot be passed on.
func Bequeath(string) (*os.File, error) { return nil, errors.ErrUnsupported }

// Inherit fails likewise.
func Inherit(string, *os.File) (net.Listener, error) { return nil, errors.ErrUnsupported }

func dial(ctx context.Context, home string) (net.Conn, error) {
	return pipe.Dial(ctx, disk.Dir(home), SocketName)
}
