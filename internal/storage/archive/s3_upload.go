package archive

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"io"
	"sync/atomic"

	"github.com/minio/minio-go/v7"

	"steadykv.example/steadykv/internal/base/wait"
)

// extendPart reads from content until part has byteCount bytes. isLast is set if content has ended.
func extendPart(part *bytes.Buffer, content io.Reader, byteCount int64) (isLast bool, err error) {
	if _, err = io.CopyN(part, content, max(byteCount-int64(part.Len()), 0)); errors.Is(err, io.EOF) {
		return true, nil
	}
	return false, err
}

// progressHook is a minio.PutObjectOptions.Progress, from which the library reads as much as it has sent.
type progressHook func()

func (h progressHook) Read(buffer []byte) (int, error) {
	h()
	return len(buffer), nil
}

// partBody is the body of one part, which reports how much of it has been sent.
type partBody struct {
	io.ReadSeeker
	sentByteCount  atomic.Int64
	progress       chan struct{}
	reportProgress func()
}

func (b *partBody) Read(buffer []byte) (int, error) {
	length, err := b.ReadSeeker.Read(buffer)
	b.sentByteCount.Add(int64(length))
	wait.Notify(b.progress)
	b.reportProgress()
	return length, err
}

// readNextPart fills next at the pace at which body is sent, until isSent is closed. A member ends a backup that is not read for a minute.
func readNextPart(next *bytes.Buffer, content io.Reader, body *partBody, isSent <-chan struct{}) (isLast bool, err error) {
	for !isLast && err == nil {
		select {
		case <-body.progress:
			isLast, err = extendPart(next, content, min(body.sentByteCount.Load(), partBytes))
		case <-isSent:
			return false, nil
		}
	}
	return isLast, err
}

// Put implements Store. An object of less than one part takes one request.
func (s *S3) Put(ctx context.Context, name string, content io.Reader) error {
	reportProgress := func() {}
	if reporting, isReporting := content.(reportingContent); isReporting {
		reportProgress = reporting.reportProgress
	}
	part, next := new(bytes.Buffer), new(bytes.Buffer)
	isLast, err := extendPart(part, content, partBytes)
	if err != nil {
		return err
	}
	key, options := s.prefix+name, minio.PutObjectOptions{PartSize: partBytes, SendContentMd5: true, DisableContentSha256: true}
	if isLast {
		options.Progress = progressHook(reportProgress)
		_, err = s.client.PutObject(ctx, s.bucket, key, bytes.NewReader(part.Bytes()), int64(part.Len()), options)
		return err
	}
	// PutObject sends no object of unknown size to Google Cloud Storage.
	core := minio.Core{Client: s.client}
	uploadID, err := core.NewMultipartUpload(ctx, s.bucket, key, minio.PutObjectOptions{})
	if err != nil {
		return err
	}
	var parts []minio.CompletePart
	for err == nil && part.Len() > 0 {
		var uploaded minio.ObjectPart
		var uploadErr error
		body := &partBody{ReadSeeker: bytes.NewReader(part.Bytes()), progress: make(chan struct{}, 1), reportProgress: reportProgress}
		isSent := make(chan struct{})
		go func() {
			defer close(isSent)
			digest := md5.Sum(part.Bytes())
			uploaded, uploadErr = core.PutObjectPart(ctx, s.bucket, key, uploadID, len(parts)+1, body, int64(part.Len()),
				minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(digest[:]), DisableContentSha256: true})
		}()
		next.Reset()
		if !isLast {
			isLast, err = readNextPart(next, content, body, isSent)
		}
		<-isSent
		if err = errors.Join(err, uploadErr); err == nil && !isLast {
			isLast, err = extendPart(next, content, partBytes)
		}
		parts = append(parts, minio.CompletePart{PartNumber: len(parts) + 1, ETag: uploaded.ETag})
		part, next = next, part
	}
	if err == nil {
		_, err = core.CompleteMultipartUpload(ctx, s.bucket, key, uploadID, parts, minio.PutObjectOptions{})
	}
	if err != nil {
		_ = core.AbortMultipartUpload(ctx, s.bucket, key, uploadID) // RemoveAbandonedUploads repeats this.
	}
	return err
}
