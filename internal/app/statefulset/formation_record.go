package statefulset

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
)

const (
	// formationRecordSuffix follows the StatefulSet's name in that of the ConfigMap. The pods create it, so that no Helm command replaces it.
	formationRecordSuffix = "-formation"
	// formationAnnotation is on that ConfigMap once a pod has served. It outlasts the volumes, but not the release, whose service account owns it.
	formationAnnotation = "steadykv/has-formed"
)

type objectUID struct{ UID string }

func (r *scaleReader) readAccountUID(ctx context.Context) (string, error) {
	var account struct{ Metadata objectUID }
	err := r.getJSON(ctx, r.accountURL, &account)
	return account.Metadata.UID, err
}

// readFormationRecord returns false for a release without that ConfigMap, such as one of chart 0.5.0,
// and for the record of an uninstalled release that the garbage collector has yet to delete.
func (r *scaleReader) readFormationRecord(ctx context.Context) (hasFormed bool, err error) {
	var configMap struct {
		Metadata struct {
			Annotations     map[string]string
			OwnerReferences []objectUID
		}
	}
	if err := r.getJSON(ctx, r.recordURL, &configMap); errors.Is(err, errInaccessible) {
		return false, nil
	} else if err != nil || configMap.Metadata.Annotations[formationAnnotation] == "" {
		return false, err
	}
	accountUID, err := r.readAccountUID(ctx)
	owners := configMap.Metadata.OwnerReferences
	return len(owners) == 0 || slices.Contains(owners, objectUID{accountUID}), err
}

// writeFormationRecord sends no patch if the record exists. Unlike a POST, a server-side apply has the name in its path, so a role can allow only that name.
func (r *scaleReader) writeFormationRecord(ctx context.Context) error {
	if hasFormed, err := r.readFormationRecord(ctx); hasFormed || err != nil {
		return err
	}
	accountUID, err := r.readAccountUID(ctx)
	if err != nil {
		return err
	}
	record := fmt.Sprintf(`{"apiVersion":"v1","kind":"ConfigMap","metadata":{"name":%q,"annotations":{%q:"true"},`+
		`"ownerReferences":[{"apiVersion":"v1","kind":"ServiceAccount","name":%q,"uid":%q}]}}`, r.setName+formationRecordSuffix, formationAnnotation, r.setName, accountUID)
	return r.requestJSON(ctx, http.MethodPatch, r.recordURL+"?fieldManager=steadykv&force=true", record, &struct{}{})
}
