// Package metered hears from NetworkManager, or from Windows, whether the machine's link is paid for by the byte.
//
// Follow calls tell with the answer at once, and again whenever it may have changed, until its
// context ends. A system that has never answered counts as not metered.
package metered
