package chaos

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/frontend/mount"
)

// These environment variables give 'chaos load' the URL of a server, which contains a password.
const (
	WebDAVVariable = "BLINDFS_WEBDAV_URL"
	SMBVariable    = "BLINDFS_SMB_URL"
)

// frontEnd is a mount, a WebDAV server or an SMB server, and the process that makes calls through it.
type frontEnd struct {
	name           string
	isMount, isSMB bool
	isUntraceable  bool
	mountFlags     []string
	clientCount    int

	daemon, load *devcluster.Process
}

// selectFrontEnds returns two WebDAV servers, two SMB servers, and the mounts if this machine has FUSE.
func (r *runner) selectFrontEnds() []*frontEnd {
	frontEnds := []*frontEnd{{name: "webdav-0", clientCount: 1}, {name: "webdav-1", clientCount: 1}}
	if r.FrontEndExecutable == "" {
		frontEnds = append(frontEnds, &frontEnd{name: "smb-0", isSMB: true, clientCount: 1}, &frontEnd{name: "smb-1", isSMB: true, clientCount: 1})
	} else {
		r.omissions = append(r.omissions, "SMB servers, because another version may lack them")
	}
	if err := cmp.Or(checkFUSE(), mount.CheckTraceRight(mount.Options{})); err != nil {
		r.omissions = append(r.omissions, fmt.Sprintf("mounts, because they are not available: %v", err))
		return frontEnds
	}
	return append(frontEnds,
		&frontEnd{name: "mount-0", isMount: true, mountFlags: []string{"--leases", "on"}, clientCount: 3},
		&frontEnd{name: "mount-1", isMount: true, mountFlags: []string{"--leases", "off"}, clientCount: 3},
		&frontEnd{name: "mount-untraceable", isMount: true, isUntraceable: true, mountFlags: []string{"--leases", "on"}, clientCount: 3},
		// A second client would see buffered changes before other mounts do, which the option allows.
		&frontEnd{name: "mount-write-back", isMount: true, mountFlags: []string{"--leases", "on", "--write-back"}, clientCount: 1},
	)
}

func (r *runner) startFrontEnd(ctx context.Context, index int) (err error) {
	f := r.frontEnds[index]
	arguments := []string{"--client-name", f.name, "--clients", strconv.Itoa(f.clientCount), "--process-index", strconv.Itoa(index), "--process-count", strconv.Itoa(len(r.frontEnds))}
	var address string
	variable := WebDAVVariable
	switch {
	case f.isSMB:
		address, err = r.startSMB(ctx, f)
		arguments, variable = append(arguments, "--smb"), SMBVariable
	case f.isMount:
		err = r.startMount(ctx, f)
		arguments = append(arguments, "--mount", r.getClientPath(f.name, ""), "--untraceable="+strconv.FormatBool(f.isUntraceable))
	default:
		address, err = r.startWebDAV(ctx, f)
		arguments = append(arguments, "--webdav")
	}
	if err != nil {
		return r.describeClientError(f.name, err)
	}
	f.load, err = r.startLoad(f.name, arguments, variable+"="+address)
	return err
}

func (r *runner) startMount(ctx context.Context, f *frontEnd) error {
	mountpoint := r.getClientPath(f.name, "")
	if err := os.MkdirAll(mountpoint, 0o700); err != nil {
		return err
	}
	arguments := append([]string{"mount", mountpoint}, f.mountFlags...)
	return r.runDaemon(ctx, f, arguments, func([]byte) bool { return isMounted(mountpoint) })
}

// startWebDAV returns the server's URL, with the user name and the password.
func (r *runner) startWebDAV(ctx context.Context, f *frontEnd) (string, error) {
	var server struct{ URL, User, Password string }
	isReady := func(output []byte) bool { return json.Unmarshal(output, &server) == nil }
	if err := r.runDaemon(ctx, f, []string{"serve", "webdav", "--listen", "127.0.0.1:0", "--json"}, isReady); err != nil {
		return "", err
	}
	address, err := url.Parse(server.URL)
	if err != nil {
		return "", err
	}
	address.User = url.UserPassword(server.User, server.Password)
	return address.String(), nil
}

// startSMB returns the share's URL, with the user name and the password.
func (r *runner) startSMB(ctx context.Context, f *frontEnd) (string, error) {
	var server struct {
		Port                  int
		Share, User, Password string
	}
	isReady := func(output []byte) bool { return json.Unmarshal(output, &server) == nil }
	err := r.runDaemon(ctx, f, []string{"serve", "smb", "--listen", "127.0.0.1:0", "--json"}, isReady)
	address := url.URL{Scheme: "smb", User: url.UserPassword(server.User, server.Password), Host: fmt.Sprint("127.0.0.1:", server.Port), Path: server.Share}
	return address.String(), err
}

// runDaemon starts the daemon of f, and polls isReady with its standard output.
func (r *runner) runDaemon(ctx context.Context, f *frontEnd, arguments []string, isReady func(output []byte) bool) error {
	log, err := r.openClientLog(f.name)
	if err != nil {
		return err
	}
	defer log.Close()
	output, err := os.OpenFile(r.getClientPath(f.name, ".stdout"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer output.Close()
	arguments = slices.Concat([]string{cmp.Or(r.FrontEndExecutable, r.Executable)}, arguments, []string{"--config", r.cluster.ConfigPath()})
	hasWrapper := f.isUntraceable && os.Geteuid() == 0
	if hasWrapper { // Root's mount starts without CAP_SYS_PTRACE only if its parent lacks it too.
		arguments = append([]string{"timeout", "--foreground", "--preserve-status", "0"}, arguments...)
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr, command.Env = output, log, append(os.Environ(), getEnvironment()...)
	daemon, err := startDaemon(command, f.isUntraceable)
	if err != nil {
		return err
	}
	f.daemon = daemon

	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	go func() {
		_ = daemon.Wait()
		cancel()
	}()
	for sleep(ctx, statusPollInterval) == nil {
		if text, _ := os.ReadFile(output.Name()); isReady(text) {
			if hasWrapper {
				return daemon.RedirectToChild()
			}
			return nil
		}
	}
	return fmt.Errorf("%q exited or was not ready within %v", command, recoveryTimeout)
}

// killFrontEnd pauses the load, so that it stops calling a dead daemon. It kills the load last, because
// a process cannot exit while a mount has one of its requests.
func (r *runner) killFrontEnd(f *frontEnd) (err error) {
	if f.load != nil {
		err = f.load.Pause()
	}
	if f.daemon != nil {
		// A mount that is killed during a page invalidation exits only after the abort. The pause keeps it from
		// shutting down in order if the abort comes first.
		var kill errgroup.Group
		err = errors.Join(err, f.daemon.Pause())
		if kill.Go(f.daemon.Kill); f.isMount {
			err = errors.Join(err, detachMount(r.getClientPath(f.name, "")))
		}
		err = errors.Join(err, kill.Wait())
	}
	if f.load != nil {
		err = errors.Join(err, f.load.Kill())
	}
	return err
}

// injectFrontEndFault kills or pauses one daemon.
func (i *injector) injectFrontEndFault(ctx context.Context, kind string) (targets []string, err error) {
	index := i.random.IntN(len(i.frontEnds))
	f := i.frontEnds[index]
	switch kind {
	case kindKill:
		if err = errors.Join(i.killFrontEnd(f), sleep(ctx, edgeFileLifetime)); err == nil {
			err = i.startFrontEnd(ctx, index)
		}
	case kindPause:
		err = errors.Join(f.daemon.Pause(), i.sleepUpTo(ctx, maxShortPause), f.daemon.Resume())
	default:
		err = errors.Join(f.daemon.Pause(), sleep(ctx, longPause), f.daemon.Resume())
	}
	if err != nil {
		err = i.describeClientError(f.name, err)
	}
	return []string{f.name}, err
}
