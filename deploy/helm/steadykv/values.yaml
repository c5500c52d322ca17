# Voters. `helm upgrade` or `kubectl scale` changes the membership.
replicas: 5

# Build it from deploy/Dockerfile, and push it to your registry.
image: steadykv:local
imagePullSecrets: []

clusterDomain: cluster.local

storage:
  size: 20Gi
  # Empty for the default class.
  className: ""

# The memory limit sets the quota. See "Sizing" in docs/installation.md.
resources:
  requests: {cpu: "1", memory: 4Gi}
  limits: {memory: 4Gi}

# Names of Secrets with tls.crt, tls.key and ca.crt, as cert-manager writes them. Each one turns on mutual TLS.
# Both certificates are for servers and clients, and name *.NAME-members.NAMESPACE.svc.CLUSTER_DOMAIN.
# Set them at the installation, because the members record their peer URLs.
tls:
  clientSecret: ""
  peerSecret: ""

# A Secret with the key `password` of the user root. With auth enabled, scaling needs it, or a client certificate of root.
rootPasswordSecret: ""

# DoNotSchedule keeps a pod pending rather than spread the members unevenly. It needs the zone label on the nodes.
zoneSpread: DoNotSchedule
# A cluster for development can have several members on one node.
allowSharedNode: false
nodeSelector: {}
tolerations: []
priorityClassName: ""
podAnnotations: {}

networkPolicy:
  enabled: true
  # NetworkPolicyPeers that may reach port 2379, besides the pods of this namespace with the label NAME-client: "true".
  clients: []
  # NetworkPolicyPeers that may read the metrics on port 2381. Empty for all.
  monitoring: []

# Further flags and variables of each member, such as --feature-gates=LeaseCheckpoint=true.
extraArgs: []
extraEnv: []
