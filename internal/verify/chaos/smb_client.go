package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"strings"
	"time"

	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
	"github.com/blindfs/blindfs/internal/frontend/smb/ntlm"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/verify/history"
	"github.com/blindfs/blindfs/internal/verify/smbclient"
)

// smbClient is a frontEndClient that sends SMB requests.
type smbClient struct {
	*worker
	connection *smbclient.Client
	// files stay open for a round.
	files map[string]*smbclient.File
	round int64
}

func (w *worker) runSMBClient(ctx context.Context) error {
	address, err := url.Parse(w.options.SMBURL)
	if err != nil {
		return err
	}
	socket, err := net.Dial("tcp", address.Host)
	if err != nil {
		return err
	}
	password, _ := address.User.Password()
	connection, err := smbclient.Connect(socket, ntlm.Credential{User: address.User.Username(), Password: password}, strings.TrimPrefix(address.Path, "/"))
	if err != nil {
		return err
	}
	defer connection.Close()
	return w.runFrontEndClient(ctx, &smbClient{worker: w, connection: connection, files: map[string]*smbclient.File{}})
}

func (c *smbClient) closeFiles() {
	for _, file := range c.files {
		_ = file.Close()
	}
	clear(c.files)
}

func (c *smbClient) openFile(name string, access winfs.Access, disposition winfs.Disposition) (*smbclient.File, error) {
	return c.connection.Open(winfs.OpenRequest{Path: name, Access: access, ShareMode: winfs.ShareAll, Disposition: disposition})
}

// recordCall marks the statuses with which Windows' semantics refuse a racing call.
func (c *smbClient) recordCall(operation history.Operation, call func(*history.Operation) error) error {
	return c.recordFrontEndCall(operation, func(operation *history.Operation) error {
		err := call(operation)
		switch status := ntstatus.FromError(err); {
		case status == ntstatus.ObjectNameNotFound:
			return fs.ErrNotExist
		case status == ntstatus.FileInvalid, operation.Kind.IsOnEntries() &&
			(status == ntstatus.SharingViolation || status == ntstatus.DeletePending || status == ntstatus.FileRenamed || status == ntstatus.AccessDenied):
			return fmt.Errorf("%w: %w", history.ErrRefused, err)
		}
		return err
	})
}

func (c *smbClient) callEntries(operation history.Operation) {
	methods := map[history.Kind]string{history.Publish: "SMB rename", history.Rename: "SMB rename", history.Remove: "SMB delete", history.Lookup: "SMB CREATE"}
	if operation.Method = methods[operation.Kind]; operation.Method == "" {
		return
	}
	name, target := getEntryName(operation.File, operation.Entry), getEntryName(operation.File, operation.Target)
	access, disposition := winfs.Delete, winfs.Open
	switch operation.Kind {
	case history.Lookup:
		access = winfs.ReadData
	case history.Publish:
		name, target, access, disposition = getEntryName(operation.File, c.name), name, winfs.WriteData|winfs.Delete, winfs.OverwriteIf
	}
	_ = c.recordCall(operation, func(operation *history.Operation) error {
		file, err := c.openFile(name, access, disposition)
		if err != nil {
			return err
		}
		switch operation.Kind {
		case history.Remove: // The close removes the name.
			return cmp.Or(file.SetInfo(message.ClassDisposition, true), file.Close())
		case history.Lookup:
			operation.Data, err = file.Read(0, format.BlockSize)
		case history.Publish:
			if err = file.Write(0, operation.Data); err == nil {
				err = file.Rename(target, true)
			}
		default:
			err = file.Rename(target, true)
		}
		_ = file.Close() // It has no part in the operation.
		return err
	})
}

// recordOnFile records call, which gets the round's handle. It opens the file again after a lost lock.
func (c *smbClient) recordOnFile(operation history.Operation, call func(*smbclient.File, *history.Operation) error) {
	_ = c.recordCall(operation, func(operation *history.Operation) error {
		file := c.files[operation.File]
		if file == nil {
			var err error
			if file, err = c.openFile(operation.File, winfs.GenericRead|winfs.GenericWrite, winfs.OpenIf); err != nil {
				return err
			}
			c.files[operation.File] = file
		}
		err := call(file, operation)
		if errors.Is(err, ntstatus.FileInvalid) {
			_ = file.Close()
			delete(c.files, operation.File)
		}
		return err
	})
}

// callFiles races with the other front ends on the shared file, and observes the SDK's edge file.
func (c *smbClient) callFiles(now time.Time) {
	if round := now.UnixNano() / int64(edgeFileLifetime); round != c.round {
		c.closeFiles()
		c.round = round
	}
	shared := c.getRoundName("shared", now, edgeFileLifetime)
	for range edgeCallsPerBurst {
		if c.isMutator() {
			c.mutateFile(shared)
		}
		c.observeFile(shared)
	}
	c.observeFile(c.getRoundName("edge", now, edgeFileLifetime))
}

func (c *smbClient) mutateFile(name string) {
	switch position := c.getEdgePosition(); c.random.IntN(3) {
	case 0:
		c.recordOnFile(history.Operation{File: name, Kind: history.Truncate, Method: "SMB SET_INFO", Length: position}, func(file *smbclient.File, _ *history.Operation) error {
			return file.SetInfo(message.ClassEndOfFile, position)
		})
	case 1:
		c.recordOnFile(history.Operation{File: name, Kind: history.Write, Method: "SMB WRITE", Offset: position, Data: c.newPayload(200)}, writeOperation)
	default:
		c.recordOnFile(history.Operation{File: name, Kind: history.Append, Method: "SMB WRITE", IsOffsetUnknown: true, Data: c.newPayload(32)}, writeOperation)
	}
}

func writeOperation(file *smbclient.File, operation *history.Operation) error {
	if operation.Kind == history.Append {
		return file.Write(winfs.AppendOffset, operation.Data)
	}
	return file.Write(uint64(operation.Offset), operation.Data)
}

func (c *smbClient) observeFile(name string) {
	operation := history.Operation{File: name, Kind: history.Read, Method: "SMB READ", Offset: c.getEdgePosition() / 2, Length: 2 * format.BlockSize}
	if c.random.IntN(2) == 0 {
		operation = history.Operation{File: name, Kind: history.Stat, Method: "SMB QUERY_INFO"}
	}
	c.recordOnFile(operation, func(file *smbclient.File, operation *history.Operation) (err error) {
		if operation.Kind == history.Read {
			operation.Data, err = file.Read(uint64(operation.Offset), uint32(operation.Length))
			return err
		}
		info, err := file.Stat()
		operation.Length = info.Standard.EndOfFile
		return err
	})
}

// callExtended writes under a byte-range lock, which the mounts and the SDK's clients take too.
func (c *smbClient) callExtended(now time.Time) {
	if c.random.IntN(lockPeriod) != 0 {
		return
	}
	name := c.getRoundName("fcntl", now, logFileLifetime)
	c.writeUnderLock(name, "SMB LOCK", func() (lockedFile, error) {
		file, err := c.openFile(name, winfs.GenericRead|winfs.GenericWrite, winfs.OpenIf)
		if err != nil {
			return nil, err
		}
		if err := file.Lock(0, 1<<63, message.LockExclusive); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		return smbLockedFile{file}, nil
	})
}

type smbLockedFile struct{ *smbclient.File }

// sizeInfo is an fs.FileInfo that has only a size.
type sizeInfo struct {
	fs.FileInfo
	size int64
}

func (i sizeInfo) Size() int64 { return i.size }

func (f smbLockedFile) Stat() (fs.FileInfo, error) {
	info, err := f.File.Stat()
	return sizeInfo{size: info.Standard.EndOfFile}, err
}

func (f smbLockedFile) WriteAt(data []byte, offset int64) (int, error) {
	return len(data), f.Write(uint64(offset), data)
}
