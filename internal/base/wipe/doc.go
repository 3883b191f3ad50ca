// Package wipe keeps a process's secrets from outlasting it, in swap or in freed memory.
//
// A Go program cannot zero its own memory, since the runtime copies secrets to places that
// no code can name, and is itself running on the rest. execve frees it all, but the kernel
// does not clear freed pages. So a child holds the old memory across the execve, and the
// new image zeroes it from outside. On Windows a parent does that for its child.
package wipe
