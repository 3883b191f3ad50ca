package link

import (
	"net"
	"path"
	"slices"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
)

// systemProxy returns the proxy that the user's Internet settings give for addr, or "".
func systemProxy(addr string) string {
	return proxyUnder(`Software\Microsoft\Windows\CurrentVersion\Internet Settings`, addr)
}

func proxyUnder(settings, addr string) string {
	key, err := registry.OpenKey(registry.CURRENT_USER, settings, registry.QUERY_VALUE)
	if err != nil {
		return ""
	}
	defer key.Close()
	value := func(name string) string { s, _, _ := key.GetStringValue(name); return s }
	if script := value("AutoConfigURL"); script != "" {
		if list, ok := scripted(script, addr); ok {
			return secureProxy(list)
		}
	}
	if on, _, _ := key.GetIntegerValue("ProxyEnable"); on == 0 || bypasses(value("ProxyOverride"), addr) {
		return ""
	}
	return secureProxy(value("ProxyServer"))
}

func entries(list string) []string { return strings.Fields(strings.ReplaceAll(list, ";", " ")) }

// secureProxy picks from a list such as "http=a:80;https=b:80" the first that is for HTTPS.
func secureProxy(list string) string {
	for _, entry := range entries(list) {
		if entry = strings.TrimPrefix(entry, "https="); !strings.Contains(entry, "=") {
			return entry
		}
	}
	return ""
}

func bypasses(list, addr string) bool {
	host, _, _ := net.SplitHostPort(strings.ToLower(addr))
	return slices.ContainsFunc(entries(strings.ToLower(list)), func(pattern string) bool {
		matches, _ := path.Match(pattern, host) // A bad pattern matches nothing.
		return matches || pattern == "<local>" && !strings.ContainsAny(host, ".:")
	})
}

var (
	scriptRuns    singleflight.Group
	scriptAnswers sync.Map
)

// scripted returns what a PAC script says of addr, or last said. The script may be on a server
// in the office, and the wait for it must not hold up a laptop that is elsewhere.
func scripted(script, addr string) (list string, ok bool) {
	question := addr + " " + script
	select {
	case <-time.After(proxyLead):
	case <-scriptRuns.DoChan(question, func() (any, error) {
		if list, ok := runScript(script, addr); ok {
			scriptAnswers.Store(question, list)
		}
		return nil, nil
	}):
	}
	answer, _ := scriptAnswers.Load(question)
	list, ok = answer.(string)
	return list, ok
}

var (
	winHTTP        = windows.NewLazySystemDLL("winhttp.dll")
	openSession    = winHTTP.NewProc("WinHttpOpen")
	closeSession   = winHTTP.NewProc("WinHttpCloseHandle")
	getProxyForURL = winHTTP.NewProc("WinHttpGetProxyForUrl")
	globalFree     = windows.NewLazySystemDLL("kernel32.dll").NewProc("GlobalFree")
)

func runScript(script, addr string) (list string, ok bool) {
	const direct, byURL = 1, 2 // WINHTTP_ACCESS_TYPE_NO_PROXY, WINHTTP_AUTOPROXY_CONFIG_URL
	options := struct {        // WINHTTP_AUTOPROXY_OPTIONS
		flags, _ uint32
		script   *uint16
		_        uintptr
		_, _     uint32
	}{flags: byURL, script: windows.StringToUTF16Ptr(script)}
	var info struct { // WINHTTP_PROXY_INFO
		_            uint32
		list, bypass *uint16
	}
	target, err := windows.UTF16PtrFromString("https://" + addr + "/")
	if err != nil {
		return "", false
	}
	session, _, _ := openSession.Call(0, direct, 0, 0, 0) // Without one the next call fails.
	found, _, _ := getProxyForURL.Call(session, uintptr(unsafe.Pointer(target)), uintptr(unsafe.Pointer(&options)), uintptr(unsafe.Pointer(&info)))
	list = windows.UTF16PtrToString(info.list)
	_, _, _ = globalFree.Call(uintptr(unsafe.Pointer(info.list)))
	_, _, _ = globalFree.Call(uintptr(unsafe.Pointer(info.bypass)))
	_, _, _ = closeSession.Call(session)
	return list, uint32(found) != 0
}
