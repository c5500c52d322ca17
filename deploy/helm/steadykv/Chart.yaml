apiVersion: v2
name: steadykv
description: An etcd-compatible store that keeps its latency when one member has a slow disk or a lossy link
type: application
version: 0.6.0
appVersion: 0.6.0
kubeVersion: ">=1.30.0-0"
