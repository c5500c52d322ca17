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
# A container's own /dev/shm ends with it. Keep the restart marker on the host:
#   docker run -v /dev/shm/steadykv:/dev/shm/steadykv ...
EXPOSE 2379/tcp 2380/tcp 2380/udp
ENTRYPOINT ["/usr/local/bin/steadykv"]
