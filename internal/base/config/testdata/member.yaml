# A member of a three-member cluster, with the keys that etcd deployments commonly set.
name: 01
data-dir: /var/lib/steadykv
wal-dir:
snapshot-count: 10000
heartbeat-interval: 100
election-timeout: 1000
quota-backend-bytes: 8589934592
listen-peer-urls: https://10.0.0.1:2380
listen-client-urls: https://10.0.0.1:2379,https://127.0.0.1:2379
initial-advertise-peer-urls: https://10.0.0.1:2380
advertise-client-urls: https://10.0.0.1:2379
initial-cluster: 01=https://10.0.0.1:2380,02=https://10.0.0.2:2380,03=https://10.0.0.3:2380
initial-cluster-token: 'production'
initial-cluster-state: 'new'
discovery:
discovery-fallback: 'proxy'
proxy: 'off'
force-new-cluster: false
enable-pprof: yes
watch-progress-notify-interval: 5000000000
grpc-keepalive-interval: 30s
auto-compaction-mode: periodic
auto-compaction-retention: "1"
log-outputs: [stderr]
cipher-suites:
  - TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256
  - TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305
client-transport-security:
  cert-file: /etc/pki/server.crt
  key-file: /etc/pki/server.key
  client-cert-auth: true
  trusted-ca-file: /etc/pki/ca.crt
  auto-tls: false
peer-transport-security:
  cert-file: /etc/pki/peer.crt
  key-file: /etc/pki/peer.key
  client-cert-auth: true
  trusted-ca-file: /etc/pki/ca.crt
  allowed-cn: [peer-a, peer-b]
  allowed-hostname:
