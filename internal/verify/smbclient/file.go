package smbclient

import (
	"cmp"
	"errors"

	"github.com/blindfs/blindfs/internal/client/winfs"
	"github.com/blindfs/blindfs/internal/client/winfs/ntstatus"
	"github.com/blindfs/blindfs/internal/frontend/smb/message"
)

// File is an open file. Its methods send the request of the same name.
type File struct {
	*Client
	ID message.FileID
}

// NewCreateRequest encodes an open.
func NewCreateRequest(open winfs.OpenRequest) Request {
	name, offset := message.EncodeText(open.Path), message.EndOf[message.CreateRequest]()
	fixed := message.CreateRequest{
		StructureSize: 57, DesiredAccess: uint32(open.Access), FileAttributes: uint32(open.Attributes), ShareAccess: uint32(open.ShareMode),
		CreateDisposition: uint32(open.Disposition), CreateOptions: uint32(open.Options), NameOffset: offset, NameLength: uint16(len(name)),
	}
	rest := message.Pad(name, 8)
	if !open.SnapshotTime.IsZero() {
		context := message.EncodeCreateContext(message.ContextTimewarp, message.NewFileTime(open.SnapshotTime))
		fixed.CreateContextsOffset, fixed.CreateContextsLength = uint32(offset)+uint32(len(rest)), uint32(len(context))
		rest = append(rest, context...)
	}
	return Request{message.Create, message.Encode(fixed, rest)}
}

// Open sends CREATE.
func (c *Client) Open(open winfs.OpenRequest) (*File, error) {
	response, err := c.Call(message.Create, NewCreateRequest(open).Body)
	if err != nil {
		return nil, err
	}
	body, err := message.Decode[message.CreateResponse](response.Bytes[message.HeaderSize:])
	return &File{c, body.FileID}, err
}

// Close closes the file, and not its connection.
func (f *File) Close() error {
	_, err := f.Call(message.Close, message.HandleRequest{StructureSize: 24, FileID: f.ID})
	return err
}

// Read returns no bytes and no error at the end of the file.
func (f *File) Read(offset uint64, length uint32) ([]byte, error) {
	response, err := f.Call(message.Read, message.ReadRequest{StructureSize: 49, Length: length, Offset: offset, FileID: f.ID}, uint8(0))
	if errors.Is(err, ntstatus.EndOfFile) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	body, err := message.Decode[message.ReadResponse](response.Bytes[message.HeaderSize:])
	data, dataErr := message.Slice(response.Bytes, uint16(body.DataOffset), body.DataLength)
	return data, cmp.Or(err, dataErr)
}

// NewWriteRequest encodes a write.
func (f *File) NewWriteRequest(offset uint64, data []byte) Request {
	fixed := message.WriteRequest{StructureSize: 49, DataOffset: message.EndOf[message.WriteRequest](), Length: uint32(len(data)), Offset: offset, FileID: f.ID}
	return Request{message.Write, message.Encode(fixed, data)}
}

// Write appends if offset is winfs.AppendOffset.
func (f *File) Write(offset uint64, data []byte) error {
	_, err := f.Call(message.Write, f.NewWriteRequest(offset, data).Body)
	return err
}

// Lock takes the flags of a message.LockElement.
func (f *File) Lock(offset, length uint64, flags uint32) error {
	_, err := f.Call(message.Lock, message.LockRequest{StructureSize: 48, LockCount: 1, FileID: f.ID}, message.LockElement{Offset: offset, Length: length, Flags: flags})
	return err
}

// SetInfo sets a class of file information to parts.
func (f *File) SetInfo(class uint8, parts ...any) error {
	input := message.Encode(parts...)
	_, err := f.Call(message.SetInfo, message.SetInfoRequest{
		StructureSize: 33, InfoType: message.InfoTypeFile, FileInfoClass: class, FileID: f.ID,
		BufferOffset: message.EndOf[message.SetInfoRequest](), BufferLength: uint32(len(input)),
	}, input)
	return err
}

// Rename sets FileRenameInformation.
func (f *File) Rename(path string, mayReplace bool) error {
	name := message.EncodeText(path)
	return f.SetInfo(message.ClassRename, message.RenameInformation{ReplaceIfExists: mayReplace, FileNameLength: uint32(len(name))}, name)
}

// Stat queries FileAllInformation.
func (f *File) Stat() (message.AllInformation, error) {
	fixed := message.QueryInfoRequest{StructureSize: 41, InfoType: message.InfoTypeFile, FileInfoClass: message.ClassAll, OutputBufferLength: 1 << 16, FileID: f.ID}
	response, err := f.Call(message.QueryInfo, fixed, uint8(0))
	if err != nil {
		return message.AllInformation{}, err
	}
	return message.Decode[message.AllInformation](response.Bytes[message.EndOf[message.OutputResponse]():])
}
