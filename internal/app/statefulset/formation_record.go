package statefulset

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
)

const (
	// formationRecordSuffix follows the StatefulSet's name in that of the ConfigMap. The pods create it, so that no Helm command replaces it.
	formationRecordSuffix = "-formation"
	// formationAnnotation is on that ConfigMap once a pod has served. It outlasts the volumes, but not the release, whose service account and StatefulSet own it.
	formationAnnotation = "steadykv/has-formed"
)

type ownerReference struct {
	APIVersion string `json:"apiVersion"`
	Kind       string `json:"kind"`
	Name       string `json:"name"`
	UID        string `json:"uid"`
}

// readRecordOwners returns two owners, because the garbage collector keeps the record while either exists.
func (r *scaleReader) readRecordOwners(ctx context.Context) (owners []ownerReference, _ error) {
	for _, address := range []string{r.accountURL, r.setURL} {
		var owner struct {
			APIVersion, Kind string
			Metadata         struct{ UID string }
		}
		if err := r.getJSON(ctx, address, &owner); err != nil {
			return nil, err
		}
		owners = append(owners, ownerReference{APIVersion: owner.APIVersion, Kind: owner.Kind, Name: r.setName, UID: owner.Metadata.UID})
	}
	return owners, nil
}

// readRecordMetadata returns the annotation's presence and the owners that the ConfigMap lists.
func (r *scaleReader) readRecordMetadata(ctx context.Context) (hasAnnotation bool, owners []ownerReference, _ error) {
	var configMap struct {
		Metadata struct {
			Annotations     map[string]string
			OwnerReferences []ownerReference
		}
	}
	err := r.getJSON(ctx, r.recordURL, &configMap)
	if errors.Is(err, errInaccessible) {
		return false, nil, nil
	}
	return err == nil && configMap.Metadata.Annotations[formationAnnotation] != "", configMap.Metadata.OwnerReferences, err
}

// readFormationRecord returns false for a release without that ConfigMap, such as one of chart 0.5.0,
// and for the record of an uninstalled release that the garbage collector has yet to delete.
func (r *scaleReader) readFormationRecord(ctx context.Context) (hasFormed bool, err error) {
	hasAnnotation, listedOwners, err := r.readRecordMetadata(ctx)
	if !hasAnnotation || len(listedOwners) == 0 {
		return hasAnnotation, err
	}
	owners, err := r.readRecordOwners(ctx)
	return slices.ContainsFunc(owners, func(owner ownerReference) bool { return slices.Contains(listedOwners, owner) }), err
}

// writeFormationRecord sends no patch if the record exists with both owners or none. Unlike a POST, a server-side apply has the name in its path, so a role can allow only that name.
func (r *scaleReader) writeFormationRecord(ctx context.Context) error {
	hasAnnotation, listedOwners, err := r.readRecordMetadata(ctx)
	if err != nil || hasAnnotation && len(listedOwners) == 0 {
		return err
	}
	owners, err := r.readRecordOwners(ctx)
	if err != nil || hasAnnotation && !slices.ContainsFunc(owners, func(owner ownerReference) bool { return !slices.Contains(listedOwners, owner) }) {
		return err
	}
	encodedOwners, err := json.Marshal(owners)
	if err != nil {
		return err
	}
	record := fmt.Sprintf(`{"apiVersion":"v1","kind":"ConfigMap","metadata":{"name":%q,"annotations":{%q:"true"},"ownerReferences":%s}}`,
		r.setName+formationRecordSuffix, formationAnnotation, encodedOwners)
	return r.requestJSON(ctx, http.MethodPatch, r.recordURL+"?fieldManager=steadykv&force=true", record, &struct{}{})
}
