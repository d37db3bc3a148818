package disk

import (
	"fmt"
	"log/slog"
)

// PebbleLogger implements pebble.Logger. It demotes routine messages to the debug level.
type PebbleLogger struct {
	Logger *slog.Logger
	// Name identifies the database in each message.
	Name string
}

// Infof implements pebble.Logger.
func (l PebbleLogger) Infof(format string, arguments ...any) {
	l.Logger.Debug(l.Name, "message", fmt.Sprintf(format, arguments...))
}

// Errorf implements pebble.Logger.
func (l PebbleLogger) Errorf(format string, arguments ...any) {
	l.Logger.Error(l.Name, "message", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble calls it when continuing could damage the database, as after a
// failed write to its manifest.
func (l PebbleLogger) Fatalf(format string, arguments ...any) {
	panic(l.Name + ": " + fmt.Sprintf(format, arguments...))
}
