#!/bin/sh
# One worker on a Slurm pool. Submit as many as you may have:
#
#     sbatch --array=1-100 deploy/worker.sbatch /shared/prod/worker [IDLE_SECONDS]
#
# `fabricsearch` must be on PATH, and FABRICSEARCH_CACHE should name a shared folder that
# `fabricsearch warm` has filled. A job that is pre-empted hands its work back and queues again.
#SBATCH --job-name=fabricsearch
#SBATCH --cpus-per-task=8
#SBATCH --mem-per-cpu=2G
#SBATCH --time=4:00:00
#SBATCH --requeue

exec fabricsearch worker "$1" --workers "$SLURM_CPUS_PER_TASK" --idle-exit-s "${2:-60}"
