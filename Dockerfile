# One image for every role and command. See docs/containers.md.
FROM debian:13-slim AS base
# curl runs the probes. tini is process 1, for which Linux ignores the SIGALRM of a node's timeouts.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates curl etcd-server python3 tini tzdata \
    && rm -r /var/lib/apt/lists/*
# Compiled kernels are valid for one CPU name and feature list, which by default are the machine's.
# x86-64-v3 needs AVX2. Use generic for older processors and for Arm.
ARG CPU_NAME=x86-64-v3
ENV PATH=/opt/dualgap/bin:$PATH NUMBA_CPU_NAME=$CPU_NAME NUMBA_CPU_FEATURES=""

FROM base AS build
RUN apt-get update && apt-get install --yes --no-install-recommends python3-venv
COPY pyproject.toml README.md LICENSE /source/
COPY src /source/src
COPY deploy/compile-kernels /source/
ARG EXTRAS=delta,iceberg,onnx
RUN python3 -m venv /opt/dualgap && pip install --no-cache-dir "/source[$EXTRAS]"
RUN /source/compile-kernels

FROM base
COPY --from=build /opt/dualgap /opt/dualgap
RUN useradd --uid 10001 --user-group --no-create-home --home-dir /tmp dualgap \
    && install --directory --owner dualgap --group dualgap --mode 700 /var/lib/dualgap
USER 10001:10001
WORKDIR /var/lib/dualgap
ENTRYPOINT ["tini", "--", "dualgap"]
CMD ["--help"]
