package mount

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// octalEscape matches the form in which mountinfo shows white space and backslashes.
var octalEscape = regexp.MustCompile(`\\[0-3][0-7]{2}`)

// relocateDirectory finds the probes' directory after the mount has been moved. It reports whether its path
// is no longer oldPath.
func (p *prober) relocateDirectory(oldPath string) bool {
	if statCached(oldPath, new(unix.Statx_t)) == nil {
		return false
	}
	table, _ := os.ReadFile("/proc/self/mountinfo")
	for line := range strings.Lines(string(table)) {
		// The fields are two mount IDs, the device, the root within the file system, and the mountpoint.
		fields := strings.Split(line, " ")
		if len(fields) < 5 || fields[2] != fmt.Sprintf("0:%d", p.connectionID.Load()) || fields[3] != "/" {
			continue
		}
		path := octalEscape.ReplaceAllStringFunc(fields[4], func(escape string) string {
			value, _ := strconv.ParseUint(escape[1:], 8, 8)
			return string([]byte{byte(value)})
		}) + "/" + p.directoryName
		if statCached(path, new(unix.Statx_t)) == nil {
			p.directoryPath.Store(&path)
			return true
		}
	}
	return false
}
