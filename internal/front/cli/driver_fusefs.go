//go:build !windows && !libfuse

package cli

import "lockbox/internal/front/fusefs"

var mountDriver = fusefs.Driver{Helper: []string{"/proc/self/exe", "mount-helper"}, FollowSleep: true}
