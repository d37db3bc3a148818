package content

import (
	"context"
	"errors"

	"github.com/blindfs/blindfs/internal/protocol/errcode"
)

// FindData returns the next run of stored blocks from offset on. The last run ends at the padded size.
func FindData(ctx context.Context, version Version, offset int64) (start, end int64, err error) {
	paddedSize := GetPaddedSize(version.Info().Size)
	holeSize, err := MeasureHole(ctx, version, offset, paddedSize)
	if err != nil {
		return 0, 0, err
	}
	end, err = version.Seek(ctx, offset+holeSize, SeekHole)
	if end == version.Info().Size || errors.Is(err, errcode.NotFound) {
		end, err = paddedSize, nil
	}
	return offset + holeSize, end, err
}
