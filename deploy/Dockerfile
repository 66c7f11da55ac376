# The operator's build, without the lab. From the repository's root:
#
#     docker build -f deploy/Dockerfile -t swell .

FROM rust:1.95-slim-bookworm AS build
WORKDIR /src
COPY Cargo.toml Cargo.lock ./
COPY crates crates
RUN cargo build --profile production --locked -p swell-cli --no-default-features

FROM debian:bookworm-slim
RUN useradd --uid 7400 --user-group --no-create-home swell \
 && install -d -o swell -g swell -m 0700 /var/lib/swell /var/lib/swell-guard
COPY --from=build /src/target/production/swell /usr/local/bin/swell
USER 7400:7400

# The key, the config, the roster and the data live in the first volume. The second has the second guard file, which must
# outlast the first: give it a name, and never empty or restore it. The node finds it as it does under systemd.
VOLUME /var/lib/swell /var/lib/swell-guard
ENV STATE_DIRECTORY=/var/lib/swell:/var/lib/swell-guard
WORKDIR /var/lib/swell
ENV SWELL_CONFIG=/var/lib/swell/config.toml
EXPOSE 7400/udp

# Liveness, not readiness: restarting a node does not bring its peers back.
HEALTHCHECK --timeout=5s CMD ["swell", "status"]
ENTRYPOINT ["swell"]
CMD ["run"]
