// Package signon tests enrolling through OpenID Connect, with real processes and a real provider.
package signon
