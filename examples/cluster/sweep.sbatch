#!/bin/bash
# Simulates a sweep as a Slurm array, one shard to a task, and then writes its tables:
#
#     job=$(sbatch --parsable --array=0-15 sweep.sbatch SPEC DIR)
#     sbatch --dependency=afterany:$job sweep.sbatch SPEC DIR
#
# DIR must be on a file system that every node sees. The second job also runs what the shards left undone,
# and exits 1 unless every cell has a result.
#SBATCH --job-name=turncoat-sweep
#SBATCH --cpus-per-task=8
#SBATCH --time=12:00:00
set -euo pipefail

if [ -n "${SLURM_ARRAY_TASK_ID:-}" ]; then
    exec turncoat sweep "$1" --out "$2" --shard "$SLURM_ARRAY_TASK_ID/$SLURM_ARRAY_TASK_COUNT"
fi
exec turncoat sweep "$1" --out "$2" --export
