#!/bin/bash
# Runs a spec or a sweep on a cluster that lasts as long as a Slurm allocation:
#
#     sbatch experiment.sbatch SPEC DIR
#
# DIR must be on a file system that every node sees. Each run lands in DIR/result/ID, beside a report of all.
# If the time runs out, the same command on the same nodes (--nodelist) resumes. It exits 1 unless all runs finish.
#SBATCH --job-name=turncoat
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --time=12:00:00
set -euo pipefail

spec=$1
mkdir -p "$2"
folder=$(realpath "$2")
cluster=$folder/cluster.toml
mapfile -t names < <(scontrol show hostnames "$SLURM_JOB_NODELIST")

# Machine k is task k, and the first three are the keepers.
for k in "${!names[@]}"; do
    printf '[[machine]]\naddress = "%s"\nkeeper = %s\ncores = %d\n\n' \
        "${names[k]}" "$( ((k < 3)) && echo true || echo false)" "$SLURM_CPUS_ON_NODE"
done >"$cluster"
turncoat keys "$cluster"

srun --kill-on-bad-exit=0 --cpus-per-task="$SLURM_CPUS_ON_NODE" bash -c \
    'exec turncoat node --cluster "$0" --machine "$SLURM_PROCID" --folder "$1/machines/$SLURM_PROCID"' \
    "$cluster" "$folder" &
# Not `kill`: srun would answer SIGTERM by killing the nodes outright. They get a minute to stop.
trap 'scancel --signal=TERM "$SLURM_JOB_ID"; timeout 60 tail --pid=$! -f /dev/null' EXIT

job=$(turncoat submit "$spec" --cluster "$cluster" --key only | tail -n 1)
turncoat follow "$job" --all --cluster "$cluster" && ending=0 || ending=$?
turncoat fetch "$job" --all --cluster "$cluster" --out "$folder/result"
exit "$ending"
