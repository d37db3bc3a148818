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
	"sync"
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
		case status == ntstatus.ObjectNameNotFound, status == ntstatus.FileDeleted && len(operation.Expected) > 0:
			return fs.ErrNotExist
		case status == ntstatus.FileInvalid, operation.Kind.IsOnEntries() &&
			(status == ntstatus.SharingViolation || status == ntstatus.DeletePending || status == ntstatus.FileRenamed || status == ntstatus.AccessDenied):
			return fmt.Errorf("%w: %w", history.ErrRefused, err)
		}
		return err
	})
}

// callEntries records a rename or removal as a lookup and an operation on the handle, which follows other clients' renames.
func (c *smbClient) callEntries(operation history.Operation) {
	switch operation.Kind {
	case history.Exchange:
		return
	case history.Publish:
		c.publishEntry(operation)
		return
	default:
	}
	access, lookup := winfs.ReadData, history.Operation{File: operation.File, Kind: history.Lookup, Method: "SMB CREATE", Entry: operation.Entry}
	if operation.Kind != history.Lookup {
		access |= winfs.Delete
	}
	var file *smbclient.File
	_ = c.recordCall(lookup, func(lookup *history.Operation) (err error) {
		if file, err = c.openFile(getEntryName(lookup.File, lookup.Entry), access, winfs.Open); err == nil {
			lookup.Data, err = file.Read(0, format.BlockSize)
			operation.Entry, operation.Expected = "", lookup.Data
		}
		return err
	})
	if file == nil {
		return
	}
	closeFile := sync.OnceValue(file.Close)
	if len(operation.Expected) > 0 && operation.Kind == history.Rename {
		operation.Method = "SMB rename"
		_ = c.recordCall(operation, func(*history.Operation) error {
			return file.Rename(getEntryName(operation.File, operation.Target), true)
		})
	} else if len(operation.Expected) > 0 && operation.Kind == history.Remove {
		operation.Method = "SMB delete" // The close removes the name.
		_ = c.recordCall(operation, func(*history.Operation) error {
			return cmp.Or(file.SetInfo(message.ClassDisposition, true), closeFile())
		})
	}
	_ = closeFile()
}

func (c *smbClient) publishEntry(operation history.Operation) {
	operation.Method = "SMB rename"
	_ = c.recordCall(operation, func(operation *history.Operation) error {
		file, err := c.openFile(getTemporaryName(operation), winfs.WriteData|winfs.Delete, winfs.OverwriteIf)
		if err != nil {
			return err
		}
		if err = file.Write(0, operation.Data); err == nil {
			err = file.Rename(getEntryName(operation.File, operation.Entry), true)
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
