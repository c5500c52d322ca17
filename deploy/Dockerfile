# From the repository's root:
#   docker build -f deploy/Dockerfile -t steadykv:local .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
RUN CGO_ENABLED=0 go build -trimpath -o /steadykv ./cmd/steadykv

FROM gcr.io/distroless/static-debian12
COPY --from=build /steadykv /usr/local/bin/steadykv
# A container's own /dev/shm ends with it. Keep the restart marker on the host, and
# the host record on another volume than the data:
#   docker run --stop-timeout 30 -v /dev/shm/steadykv:/dev/shm/steadykv -v /var/lib/steadykv-host:/var/lib/steadykv-host ...
ENV ETCD_HOST_RECORD_DIR=/var/lib/steadykv-host
VOLUME /var/lib/steadykv-host
EXPOSE 2379/tcp 2380/tcp 2380/udp
ENTRYPOINT ["/usr/local/bin/steadykv"]
