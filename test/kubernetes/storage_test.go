package kubernetes

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"k8s.io/apiserver/pkg/features"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/etcd3"
	suite "k8s.io/apiserver/pkg/storage/testing"
	"k8s.io/apiserver/pkg/util/feature"
	featuretesting "k8s.io/component-base/featuregate/testing"

	"steadykv.example/steadykv/test/harness"
)

// This file calls every test function of Kubernetes' storage suite except
// RunTestOptionalWatchBookmarksWithCorrectResourceVersion, which needs the watch
// cache and fails on etcd too. The cases run one at a time, because some set
// global feature gates, and the subtests of Get must start before a lease expires.

type storageCase func(context.Context, *testing.T, *testStore)

// adaptCase adapts a suite function whose parameters are interfaces of *testing.T and *testStore.
func adaptCase[Test testing.TB, Store storage.Interface](run func(context.Context, Test, Store)) storageCase {
	return func(ctx context.Context, t *testing.T, s *testStore) {
		run(ctx, testing.TB(t).(Test), storage.Interface(s).(Store))
	}
}

func runCases(t *testing.T, cases map[string]storageCase) {
	for _, name := range slices.Sorted(maps.Keys(cases)) {
		t.Run(name, func(t *testing.T) { cases[name](t.Context(), t, startStore(t, false)) })
		if *isFullProxyRun || slices.Contains(defaultProxyCases, name) {
			t.Run(name+"ThroughProxy", func(t *testing.T) { cases[name](t.Context(), t, startStore(t, true)) })
		}
	}
}

func TestStorageSuite(t *testing.T) {
	runCases(t, map[string]storageCase{
		"ClusterScopedWatch":              adaptCase(suite.RunTestClusterScopedWatch),
		"ConditionalDelete":               adaptCase(suite.RunTestConditionalDelete),
		"CreateWithKeyExist":              adaptCase(suite.RunTestCreateWithKeyExist),
		"CreateWithTTL":                   adaptCase(suite.RunTestCreateWithTTL),
		"DelayedWatchDelivery":            adaptCase(suite.RunTestDelayedWatchDelivery),
		"DeleteTriggerWatch":              adaptCase(suite.RunTestDeleteTriggerWatch),
		"DeleteWithConflict":              adaptCase(suite.RunTestDeleteWithConflict),
		"DeleteWithSuggestion":            adaptCase(suite.RunTestDeleteWithSuggestion),
		"DeleteWithSuggestionAndConflict": adaptCase(suite.RunTestDeleteWithSuggestionAndConflict),
		"DeleteWithSuggestionAndMissingExpectedTransformOrDecodeError": adaptCase(suite.RunTestDeleteWithSuggestionAndMissingExpectedTransformOrDecodeError),
		"DeleteWithSuggestionOfDeletedObject":                          adaptCase(suite.RunTestDeleteWithSuggestionOfDeletedObject),
		"Get":                                                          adaptCase(suite.RunTestGet),
		"GetListRecursivePrefix":                                       adaptCase(suite.RunTestGetListRecursivePrefix),
		"GuaranteedUpdateChecksStoredData":                             adaptCase(suite.RunTestGuaranteedUpdateChecksStoredData),
		"GuaranteedUpdateWithConflict":                                 adaptCase(suite.RunTestGuaranteedUpdateWithConflict),
		"GuaranteedUpdateWithSuggestionAndConflict":                    adaptCase(suite.RunTestGuaranteedUpdateWithSuggestionAndConflict),
		"GuaranteedUpdateWithTTL":                                      adaptCase(suite.RunTestGuaranteedUpdateWithTTL),
		"KeySchema":                                                    adaptCase(suite.RunTestKeySchema),
		"ListPaging":                                                   adaptCase(suite.RunTestListPaging),
		"ListResourceVersionMatch":                                     adaptCase(suite.RunTestListResourceVersionMatch),
		"NamespaceScopedList":                                          adaptCase(suite.RunTestNamespaceScopedList),
		"NamespaceScopedWatch":                                         adaptCase(suite.RunTestNamespaceScopedWatch),
		"PreconditionalDeleteWithOnlySuggestionPass":                   adaptCase(suite.RunTestPreconditionalDeleteWithOnlySuggestionPass),
		"PreconditionalDeleteWithSuggestion":                           adaptCase(suite.RunTestPreconditionalDeleteWithSuggestion),
		"SendInitialEventsBackwardCompatibility":                       adaptCase(suite.RunSendInitialEventsBackwardCompatibility),
		"TransformationFailure":                                        adaptCase(suite.RunTestTransformationFailure),
		"UnconditionalDelete":                                          adaptCase(suite.RunTestUnconditionalDelete),
		"ValidateDeletionWithOnlySuggestionValid":                      adaptCase(suite.RunTestValidateDeletionWithOnlySuggestionValid),
		"ValidateDeletionWithSuggestion":                               adaptCase(suite.RunTestValidateDeletionWithSuggestion),
		"Watch":                                                        adaptCase(suite.RunTestWatch),
		"WatchContextCancel":                                           adaptCase(suite.RunTestWatchContextCancel),
		"WatchDeleteEventObjectHaveLatestRV":                           adaptCase(suite.RunTestWatchDeleteEventObjectHaveLatestRV),
		"WatchError":                                                   adaptCase(suite.RunTestWatchError),
		"WatchErrorIsBlockingFurtherEvents":                            adaptCase(suite.RunWatchErrorIsBlockingFurtherEvents),
		"WatchFromNonZero":                                             adaptCase(suite.RunTestWatchFromNonZero),
		"WatchInitializationSignal":                                    adaptCase(suite.RunTestWatchInitializationSignal),
		"WatcherTimeout":                                               adaptCase(suite.RunTestWatcherTimeout),
		"CompactRevision": func(ctx context.Context, t *testing.T, s *testStore) {
			suite.RunTestCompactRevision(ctx, t, s, s.increaseRevision, s.compactHistory)
		},
		"Create": func(ctx context.Context, t *testing.T, s *testStore) {
			suite.RunTestCreate(ctx, t, s, s.validateKey)
		},
		"DeleteWithConflictAndMissingExpectedTransformOrDecodeError": func(ctx context.Context, t *testing.T, s *testStore) {
			suite.RunTestDeleteWithConflictAndMissingExpectedTransformOrDecodeError(ctx, t, s, s.codec.isFailing.Store)
		},
		"GetListNonRecursive": func(ctx context.Context, t *testing.T, s *testStore) {
			suite.RunTestGetListNonRecursive(ctx, t, s.increaseRevision, s)
		},
		"GuaranteedUpdate": func(ctx context.Context, t *testing.T, s *testStore) {
			suite.RunTestGuaranteedUpdate(ctx, t, s, s.validateKey)
		},
		"ListContinuation": func(ctx context.Context, t *testing.T, s *testStore) {
			suite.RunTestListContinuation(ctx, t, s, s.validateCalls)
		},
		"ListContinuationWithFilter": func(ctx context.Context, t *testing.T, s *testStore) {
			suite.RunTestListContinuationWithFilter(ctx, t, s, s.validateCalls)
		},
		"ListInconsistentContinuation": func(ctx context.Context, t *testing.T, s *testStore) {
			suite.RunTestListInconsistentContinuation(ctx, t, s, s.compactHistory)
		},
		"ProgressNotify": func(ctx context.Context, t *testing.T, s *testStore) {
			suite.RunOptionalTestProgressNotify(ctx, t, s, s.increaseRevision)
		},
		"WatchDispatchBookmarkEvents": func(ctx context.Context, t *testing.T, s *testStore) {
			suite.RunTestWatchDispatchBookmarkEvents(ctx, t, s, false)
		},
		"WatchFromZero": func(ctx context.Context, t *testing.T, s *testStore) {
			suite.RunTestWatchFromZero(ctx, t, s, s.compactHistory)
		},
		"WatchWithUnsafeDelete": func(ctx context.Context, t *testing.T, s *testStore) {
			suite.RunTestWatchWithUnsafeDelete(ctx, t, s, newCorruptObjectError(ctx))
		},
		"DeleteExpectedDecodeError": func(ctx context.Context, t *testing.T, s *testStore) {
			suite.RunTestDeleteExpectedTransformOrDecodeError(ctx, t, s, s.codec.isFailing.Store)
		},
		"DeleteExpectedTransformError": func(ctx context.Context, t *testing.T, s *testStore) {
			suite.RunTestDeleteExpectedTransformOrDecodeError(ctx, t, s, s.transformer.isFailing.Store)
		},
		"GetListWithErrorAggregation": func(ctx context.Context, t *testing.T, s *testStore) {
			s.Interface = etcd3.NewStoreWithUnsafeCorruptObjectDeletion(s.Interface, podResource)
			suite.RunTestGetListWithErrorAggregation(ctx, t, s, newCorruptObjectError(ctx))
		},
		"Stats": func(ctx context.Context, t *testing.T, s *testStore) {
			suite.RunTestStats(ctx, t, s, s.codec, s.prefixTransformer, false)
		},
		"StatsWithSizes": func(ctx context.Context, t *testing.T, s *testStore) {
			harness.RequireNoError(t, s.EnableResourceSizeEstimation(s.listKeys))
			suite.RunTestStats(ctx, t, s, s.codec, s.prefixTransformer, true)
		},
	})
}

func TestStorageSuiteLists(t *testing.T) {
	for _, usesRangeStream := range []bool{false, true} {
		t.Run(fmt.Sprint("RangeStream=", usesRangeStream), func(t *testing.T) {
			featuretesting.SetFeatureGateDuringTest(t, feature.DefaultFeatureGate, features.EtcdRangeStream, usesRangeStream)
			runCases(t, map[string]storageCase{
				"WatchSemantics":                     adaptCase(suite.RunWatchSemantics),
				"WatchSemanticInitialEventsExtended": adaptCase(suite.RunWatchSemanticInitialEventsExtended),
				"WatchListMatchSingle":               adaptCase(suite.RunWatchListMatchSingle),
				"ConsistentList": func(ctx context.Context, t *testing.T, s *testStore) {
					suite.RunTestConsistentList(ctx, t, s, s.increaseRevision, false, true, false)
				},
				"List": func(ctx context.Context, t *testing.T, s *testStore) {
					suite.RunTestList(ctx, t, s, s.compactHistory, false, s.lists)
					if streamCount := s.reads.GetStreamReadsAndReset(); streamCount > 0 != usesRangeStream {
						t.Errorf("the store made %d RangeStream calls with EtcdRangeStream=%t", streamCount, usesRangeStream)
					}
				},
			})
		})
	}
}

func TestStorageSuiteWithDisabledFeatures(t *testing.T) {
	featuretesting.SetFeatureGateDuringTest(t, feature.DefaultFeatureGate, features.AllowUnsafeMalformedObjectDeletion, false)
	featuretesting.SetFeatureGateDuringTest(t, feature.DefaultFeatureGate, features.ListFromCacheSnapshot, false)
	runCases(t, map[string]storageCase{
		"GetListWithoutErrorAggregation": func(ctx context.Context, t *testing.T, s *testStore) {
			suite.RunTestGetListWithoutErrorAggregation(ctx, t, s, newCorruptObjectError(ctx))
		},
		"ListPaginationRareObject": func(ctx context.Context, t *testing.T, s *testStore) {
			suite.RunTestListPaginationRareObject(ctx, t, s, s.validateCalls)
		},
	})
}
