package archive

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"io"

	"github.com/minio/minio-go/v7"
)

// readPart replaces the content of part. isLast is set if content has ended.
func readPart(part *bytes.Buffer, content io.Reader) (isLast bool, err error) {
	part.Reset()
	if _, err = io.CopyN(part, content, partBytes); errors.Is(err, io.EOF) {
		return true, nil
	}
	return false, err
}

// Put implements Store. An object of less than one part takes one request.
func (s *S3) Put(ctx context.Context, name string, content io.Reader) error {
	var part bytes.Buffer
	isLast, err := readPart(&part, content)
	if err != nil {
		return err
	}
	key, options := s.prefix+name, minio.PutObjectOptions{PartSize: partBytes, SendContentMd5: true, DisableContentSha256: true}
	if isLast {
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
		digest := md5.Sum(part.Bytes())
		uploaded, err = core.PutObjectPart(ctx, s.bucket, key, uploadID, len(parts)+1, bytes.NewReader(part.Bytes()), int64(part.Len()),
			minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(digest[:]), DisableContentSha256: true})
		parts = append(parts, minio.CompletePart{PartNumber: len(parts) + 1, ETag: uploaded.ETag})
		if err != nil || isLast {
			break
		}
		isLast, err = readPart(&part, content)
	}
	if err == nil {
		_, err = core.CompleteMultipartUpload(ctx, s.bucket, key, uploadID, parts, minio.PutObjectOptions{})
	}
	if err != nil {
		_ = core.AbortMultipartUpload(ctx, s.bucket, key, uploadID) // RemoveAbandonedUploads repeats this.
	}
	return err
}
