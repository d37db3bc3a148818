package deployment

import (
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
)

const siteSuffixLength = 5

// serverName is ROLE-NUMBER, or ROLE-NUMBER-SUFFIX in a deployment that was created as a standby. Certificates and
// revocations identify a server only by its name, so deployments that share an authority must not share a name.
type serverName struct {
	role       string
	number     int
	siteSuffix string
}

func newSiteSuffix() string { return strings.ToLower(rand.Text()[:siteSuffixLength]) }

func (n serverName) String() string {
	return strings.TrimSuffix(fmt.Sprintf("%s-%d-%s", n.role, n.number, n.siteSuffix), "-")
}

// parseServerName is the inverse of String. It returns the zero value for any other text.
func parseServerName(text string) serverName {
	role, rest, _ := strings.Cut(text, "-")
	digits, siteSuffix, _ := strings.Cut(rest, "-")
	number, err := strconv.Atoi(digits)
	if name := (serverName{role, number, siteSuffix}); err == nil && name.String() == text {
		return name
	}
	return serverName{}
}
