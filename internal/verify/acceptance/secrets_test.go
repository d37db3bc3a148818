package acceptance

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/chacha20"
	"google.golang.org/protobuf/proto"

	"github.com/blindfs/blindfs/internal/admin/devcluster"
	"github.com/blindfs/blindfs/internal/admin/devcluster/devclustertest"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/client/config"
	"github.com/blindfs/blindfs/internal/client/keyring"
	"github.com/blindfs/blindfs/internal/client/namespace"
	"github.com/blindfs/blindfs/internal/client/seal"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
	"github.com/blindfs/blindfs/internal/verify/longtest"
	"github.com/blindfs/blindfs/internal/verify/simcluster"
)

// patterns maps a description to the encodings of a value.
type patterns map[string][][]byte

func (p patterns) addBytes(description string, value []byte) {
	p[description] = append(p[description], value, []byte(hex.EncodeToString(value)), []byte(base64.RawStdEncoding.EncodeToString(value[:len(value)/3*3])))
}

// addText returns a new random text. It does not compress, so a compressed file would still show it.
func (p patterns) addText(description string) string {
	text := rand.Text()
	p.addBytes(description, []byte(text))
	return text
}

func (p patterns) addNumber(description string, value int64) {
	p[description] = append(p[description], binary.AppendUvarint(nil, uint64(value)), binary.AppendVarint(nil, value),
		binary.BigEndian.AppendUint64(nil, uint64(value)), binary.LittleEndian.AppendUint64(nil, uint64(value)), fmt.Append(nil, value))
}

// find returns the descriptions of the values that occur in data.
func (p patterns) find(data []byte) (found []string) {
	for description, encodings := range p {
		if slices.ContainsFunc(encodings, func(encoding []byte) bool { return bytes.Contains(data, encoding) }) {
			found = append(found, description)
		}
	}
	return found
}

// storeSecrets uses a new volume through two clients. It returns what servers must never see, and as a
// control, similar values that they do see.
func storeSecrets(t *testing.T, first, second *client.Client, identity *keyring.Identity, trust keyring.Trust) (secrets, public patterns) {
	ctx := t.Context()
	secrets, public = patterns{}, patterns{}
	volumeName := strings.ToLower(rand.Text())
	public.addBytes("volume name", []byte(volumeName))
	require.NoError(t, first.CreateVolume(ctx, volumeName))
	var volumes [2]*client.Volume
	for index, connection := range []*client.Client{first, second} {
		var err error
		volumes[index], err = connection.OpenVolume(ctx, volumeName)
		require.NoError(t, err)
	}
	volume := volumes[0]
	create := func(parent format.FileID, name string, inode namespace.NewInode) format.FileID {
		info, err := volume.Create(ctx, parent, name, inode)
		require.NoError(t, err)
		return info.ID
	}

	directory, name := create(format.RootID, secrets.addText("directory name"), namespace.NewInode{Mode: fs.ModeDir | 0o700}), secrets.addText("file name")
	file := create(directory, name, namespace.NewInode{Mode: 0o600, Data: []byte(secrets.addText("initial data"))})
	create(directory, secrets.addText("symbolic link name"), namespace.NewInode{Mode: fs.ModeSymlink, Target: secrets.addText("symbolic link target")})
	require.NoError(t, volume.SetExtendedAttribute(ctx, file, "user."+secrets.addText("attribute name"), []byte(secrets.addText("attribute value")), 0))
	require.NoError(t, volume.Rename(ctx, directory, name, format.RootID, secrets.addText("new name"), 0))
	_, err := volumes[1].Lookup(ctx, directory, secrets.addText("absent name"))
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, volume.WriteAt(ctx, file, bytes.Repeat([]byte(secrets.addText("large write")), 50_000), 100))

	// The length is so large that its encodings do not occur by chance. Where the clients alternate,
	// their caches are stale and their mutations go through the queue.
	length := int64(0x0b5e_7c91_d3a6_4123)
	public.addNumber("block count", length/format.BlockSize+1)
	for _, clientIndex := range []int{0, 0, 1, 0, 1} {
		length += 3
		require.NoError(t, volumes[clientIndex].Truncate(ctx, file, length))
		secrets.addNumber("length after a truncate", length)
		offset, err := volumes[clientIndex].Append(ctx, file, []byte(secrets.addText("appended data")))
		require.NoError(t, err)
		require.Equal(t, length, offset)
		secrets.addNumber("length after an append", length+26)
		require.NoError(t, volumes[clientIndex].WriteAt(ctx, file, []byte(secrets.addText("written data")), length+30))
		secrets.addNumber("offset of a write", length+30)
		length += 30 + 26
		secrets.addNumber("length after a write", length)
		byteCount, err := volumes[1-clientIndex].ReadAt(ctx, file, make([]byte, 100), length-7)
		require.NoError(t, err)
		require.Equal(t, 7, byteCount)
		secrets.addNumber("offset of a read", length-7)
	}

	record, err := first.FetchVolume(ctx, volumeName)
	require.NoError(t, err)
	addKeys(t, secrets, record, identity, trust, file)
	return secrets, public
}

// addKeys derives keys as docs/format.md specifies, and proves that they are the ones in use.
func addKeys(t *testing.T, secrets patterns, volume *wire.Volume, identity *keyring.Identity, trust keyring.Trust, file format.FileID) {
	identities, err := age.ParseIdentities(bytes.NewReader(identity.Marshal()))
	require.NoError(t, err)
	identityText := fmt.Append(nil, identities[0])
	signingSeed := seal.Key(sha256.Sum256(identityText)).Derive("blindfs/v1/signing-key", nil)
	require.Equal(t, identity.SigningKey(), ed25519.NewKeyFromSeed(signingSeed[:]))

	reader, err := age.Decrypt(bytes.NewReader(volume.Grant), identities...)
	require.NoError(t, err)
	var epochKey seal.Key
	_, err = io.ReadFull(reader, epochKey[:])
	require.NoError(t, err)
	directoryKey := epochKey.Derive("blindfs/v1/directory-key", append(binary.BigEndian.AppendUint64(nil, volume.Id), format.RootID[:]...))
	fileKey := epochKey.Derive("blindfs/v1/file-key", append(binary.BigEndian.AppendUint64(nil, volume.Id), file[:]...))

	opened, err := keyring.Open(volume.Name, volume, identity, trust)
	require.NoError(t, err)
	keys := opened.Keys()
	require.Equal(t, hmac.New(sha256.New, directoryKey[:]).Sum(nil)[:28], keys.File(format.RootID).HashName("", keys.Epoch())[4:])
	sealed := keys.File(file).SealMessage(seal.PurposeResult, []byte("plaintext"), nil)
	stream, err := chacha20.NewUnauthenticatedCipher(fileKey[:], sealed[4:28])
	require.NoError(t, err)
	stream.SetCounter(1)
	stream.XORKeyStream(sealed[28:], sealed[28:])
	require.Contains(t, string(sealed), "plaintext")

	for description, key := range map[string][]byte{"identity": identityText, "signing key": signingSeed[:], "epoch key": epochKey[:], "directory key": directoryKey[:], "file key": fileKey[:]} {
		secrets.addBytes(description, key)
	}
}

// scanTree returns the descriptions of the values that occur in the names or contents of a tree.
func scanTree(t *testing.T, disk vfs.FS, path string, values patterns) (found []string) {
	info, err := disk.Stat(path)
	require.NoError(t, err)
	found = values.find([]byte(path))
	if info.IsDir() {
		names, err := disk.List(path)
		require.NoError(t, err)
		for _, name := range names {
			found = append(found, scanTree(t, disk, disk.PathJoin(path, name), values)...)
		}
		return found
	}
	file, err := disk.Open(path)
	require.NoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	return append(found, values.find(data)...)
}

func TestServerDisksAndLogsHoldNoSecret(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{})
	file, err := config.Load(cluster.ConfigPath())
	require.NoError(t, err)
	clientConfig, err := file.ClientConfig()
	require.NoError(t, err)
	secrets, public := storeSecrets(t, devclustertest.Dial(t, cluster), devclustertest.Dial(t, cluster), clientConfig.Identity, clientConfig.Trust)

	// A killed server leaves its logs of records, and one that shuts down has also written its tables.
	nodeDirectory := filepath.Join(cluster.Directory(), "nodes")
	require.NoError(t, cluster.KillAll())
	require.Empty(t, scanTree(t, vfs.Default, nodeDirectory, secrets))
	require.Subset(t, scanTree(t, vfs.Default, nodeDirectory, public), []string{"volume name", "block count"})
	_, err = devcluster.Up(t.Context(), devcluster.Options{Directory: cluster.Directory(), Executable: devclustertest.GetExecutable(t), Attached: true})
	require.NoError(t, err)
	require.NoError(t, cluster.Down())
	require.Empty(t, scanTree(t, vfs.Default, nodeDirectory, secrets))

	require.Equal(t, []string{"identity"}, scanTree(t, vfs.Default, file.Keys.Identity, secrets))
	for description, encodings := range secrets {
		require.NoError(t, os.WriteFile(cluster.GetLogPath("storage-1"), encodings[0], 0o600))
		require.Contains(t, scanTree(t, vfs.Default, cluster.GetLogPath("storage-1"), secrets), description)
	}
}

// lockedBuffer collects the output of concurrent writers.
type lockedBuffer struct {
	mutex sync.Mutex
	data  []byte
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.data = append(b.data, data...)
	return len(data), nil
}

func TestRequestsAndDebugLogsHoldNoSecret(t *testing.T) {
	t.Parallel()
	var requests, logs lockedBuffer
	var secrets, public patterns
	var requestTypes sync.Map
	options := simcluster.Options{
		Logger: slog.New(slog.NewTextHandler(&logs, &slog.HandlerOptions{Level: slog.LevelDebug})),
		Observe: func(_ *simcluster.Node, _ rpc.Peer, request rpc.Message) {
			encoded, err := proto.Marshal(request.(proto.Message))
			if err != nil {
				t.Error(err)
			}
			_, _ = requests.Write(encoded)
			requestTypes.Store(fmt.Sprintf("%T", request), true)
		},
	}
	simcluster.Run(t, options, func(t *testing.T, cluster *simcluster.Cluster) {
		keys := cluster.NewClientConfig("unused")
		secrets, public = storeSecrets(t, cluster.Dial("first", nil), cluster.Dial("second", nil), keys.Identity, keys.Trust)
		// Repair and garbage collection make requests of their own.
		cluster.Storage[0].Crash()
		cluster.Storage[0].Disk = vfs.NewCrashableMem()
		cluster.Storage[0].Start()
		time.Sleep(20 * time.Second)
		for _, node := range cluster.GetNodes() {
			node.Stop()
			require.Empty(t, scanTree(t, node.Disk, simcluster.DataDirectory, secrets), node.Name)
		}
	})
	require.Empty(t, secrets.find(requests.data))
	require.Empty(t, secrets.find(logs.data))

	require.ElementsMatch(t, []string{"volume name", "block count"}, public.find(requests.data))
	require.Contains(t, string(logs.data), "storage1")
	for _, expected := range []string{"*wire.CommitRequest", "*wire.SubmitRequest", "*wire.PutRequest"} {
		_, isObserved := requestTypes.Load(expected)
		require.True(t, isObserved, expected)
	}
}
