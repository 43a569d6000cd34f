# A worker's image. NOT TESTED with a container engine: only its commands have been run.
#
#     docker build -f deploy/worker.Dockerfile -t fabricsearch-worker .
#     docker run --user "$(id -u)" -v /shared/prod/worker:/worker:ro fabricsearch-worker --idle-exit-s 60
FROM python:3.11-slim
COPY pyproject.toml constraints.txt README.md /source/
COPY src /source/src
RUN pip install --no-cache-dir --constraint /source/constraints.txt /source
ENV FABRICSEARCH_CACHE=/opt/kernels
RUN fabricsearch warm
USER nobody
ENTRYPOINT ["fabricsearch", "worker", "/worker"]
