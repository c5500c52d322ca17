package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/minio/minio-go/v7"
)

// downloadStallTimeout ends a request of a download that receives nothing.
const downloadStallTimeout = 20 * time.Second

// s3Download reads an object. It resumes a response that fails or stalls, which the library does not.
type s3Download struct {
	ctx    context.Context
	store  *S3
	key    string
	offset int64
	// The other fields belong to the current request. body is nil between two.
	body           io.ReadCloser
	requestContext context.Context
	cancel         context.CancelFunc
	stallTimer     *time.Timer
}

func (d *s3Download) sendRequest() error {
	ctx, cancel := context.WithCancelCause(d.ctx)
	d.requestContext, d.cancel = ctx, func() { cancel(nil) }
	d.stallTimer = time.AfterFunc(d.store.stallTimeout, func() { cancel(fmt.Errorf("the service sent nothing for %v", d.store.stallTimeout)) })
	var options minio.GetObjectOptions
	if d.offset > 0 {
		_ = options.SetRange(d.offset, 0) // It fails only for a negative offset.
	}
	body, _, header, err := minio.Core{Client: d.store.client}.GetObject(ctx, d.store.bucket, d.key, options)
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return fs.ErrNotExist
	} else if err != nil {
		return err
	}
	d.body = body
	if d.offset > 0 && header.Get("Content-Range") == "" {
		return fmt.Errorf("the service ignored the request to resume at byte %d", d.offset)
	}
	return nil
}

func (d *s3Download) Read(buffer []byte) (length int, err error) {
	for range s3AttemptCount {
		if err = nil; d.body == nil {
			err = d.sendRequest()
		}
		if err == nil {
			d.stallTimer.Reset(d.store.stallTimeout)
			length, err = d.body.Read(buffer)
			d.offset += int64(length)
		}
		d.stallTimer.Stop()
		// Only the body's own io.EOF ends the object. A request on a closed connection fails with a wrapped one.
		if err == nil || err == io.EOF && d.body != nil { //nolint:errorlint // as above
			return length, err
		}
		if cause := context.Cause(d.requestContext); cause != nil {
			err = cause
		}
		d.Close()
		if length > 0 {
			return length, nil
		}
		// The library has already repeated a request that the service rejected.
		if errors.Is(err, fs.ErrNotExist) || minio.ToErrorResponse(err).StatusCode != 0 || d.ctx.Err() != nil {
			break
		}
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return 0, fmt.Errorf("download from byte %d: %w", d.offset, err)
}

func (d *s3Download) Close() error {
	if d.body != nil {
		d.body.Close()
		d.body = nil
	}
	if d.cancel != nil {
		d.cancel()
	}
	return nil
}
