//go:build !linux && !darwin

package transfer

import (
	"errors"
	"os"
)

const neverBlock = 0

func getXattrs(*os.File) (map[string][]byte, error) { return nil, nil }

func setXattr(*os.File, string, []byte) error { return errors.ErrUnsupported }

func fileExtents(*os.File, int64) []Extent { return nil }
