FROM rust:1.95-slim-trixie AS build
WORKDIR /source
COPY . .
# `release` builds several times faster than `dist`, and needs about 5% more CPU.
ARG PROFILE=dist
RUN cargo install --locked --profile "$PROFILE" --path crates/zinc-flux-cli --root /output

FROM debian:trixie-slim
RUN useradd --uid 10001 --user-group zinc-flux \
    && install --directory --owner zinc-flux --group zinc-flux /var/lib/zinc-flux /etc/zinc-flux
# `archive run` verifies object stores with the public authorities.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /output/bin/zinc-flux /usr/local/bin/
USER 10001:10001
EXPOSE 7400 7401
ENTRYPOINT ["zinc-flux"]
CMD ["--help"]
