# From the repository's root: docker build -f deploy/Dockerfile -t weir .
# docs/operations.md says how to run it.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked -p weir

FROM debian:bookworm-slim
RUN apt-get update \
 && apt-get install -y --no-install-recommends ca-certificates \
 && rm -rf /var/lib/apt/lists/*
COPY --from=build /source/target/release/weir /usr/local/bin/weir
USER 65534:65534
EXPOSE 9092 9117 9142
ENTRYPOINT ["weir"]
CMD ["broker", "--config", "/etc/weir/broker.toml"]
