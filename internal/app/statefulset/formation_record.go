package statefulset

import (
	"context"
	"errors"
	"net/http"
)

const (
	// formationRecordSuffix follows the StatefulSet's name in that of the ConfigMap.
	formationRecordSuffix = "-formation"
	// formationAnnotation is on that ConfigMap once a pod has served. It outlasts the volumes, but not the release.
	formationAnnotation = "steadykv/has-formed"
)

// readFormationRecord returns false for a release without that ConfigMap, such as one of chart 0.5.0.
func (r *scaleReader) readFormationRecord(ctx context.Context) (hasFormed bool, err error) {
	var configMap struct {
		Metadata struct{ Annotations map[string]string }
	}
	if err := r.getJSON(ctx, r.recordURL, &configMap); !errors.Is(err, errInaccessible) {
		return configMap.Metadata.Annotations[formationAnnotation] != "", err
	}
	return false, nil
}

// writeFormationRecord sends no patch if the annotation exists.
func (r *scaleReader) writeFormationRecord(ctx context.Context) error {
	if hasFormed, err := r.readFormationRecord(ctx); hasFormed || err != nil {
		return err
	}
	return r.requestJSON(ctx, http.MethodPatch, r.recordURL, `{"metadata":{"annotations":{"`+formationAnnotation+`":"true"}}}`, &struct{}{})
}
