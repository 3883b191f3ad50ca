//go:build windows || libfuse

package cli

import "lockbox/internal/front/winfs"

var mountDriver = winfs.Driver{}
