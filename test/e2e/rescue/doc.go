// Package rescue tests getting back into a circle with no member on, with real processes.
package rescue
