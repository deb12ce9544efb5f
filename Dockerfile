# One image for servers, agents and commands: docker build -t switchback .
ARG BASE=debian:12-slim

FROM ${BASE} AS build
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates gcc python3-dev python3-venv
WORKDIR /source
COPY pyproject.toml README.md requirements.lock ./
COPY src src
# The lock file, less its hashes and their line breaks, holds the versions to those that were tested.
RUN sed -n 's/^\([a-z0-9].*==[^\\]*\).*/\1/p' requirements.lock > versions.txt \
    && python3 -m venv /opt/switchback \
    && /opt/switchback/bin/pip install --no-cache-dir --constraint versions.txt '.[s3]'

FROM ${BASE}
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates etcd-server python3 \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 7400 --user-group --home-dir /var/lib/switchback --create-home switchback
COPY --from=build /opt/switchback /opt/switchback
ENV PATH=/opt/switchback/bin:/usr/bin:/bin
USER 7400:7400
WORKDIR /var/lib/switchback
ENTRYPOINT ["switchback"]
CMD ["--help"]
